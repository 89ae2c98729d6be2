// Calls to the console, and the token that goes with them.
//
// A link brings the token in its fragment, which no server sees. It moves at once to this tab's
// own storage, so that it is not left in the address bar.

import { network } from "./records.js";

/** Longer than the console waits for any certificate. */
const TIMEOUT_MS = 20_000;

export const token = {
  get: () => sessionStorage.getItem("token"),
  set: (value) => sessionStorage.setItem("token", value.replace(/[^!-~]/g, "")),
  forget: () => sessionStorage.clear(),
};

export function takeTokenFromLink() {
  const given = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!given) return;
  token.set(given);
  history.replaceState(null, "", location.pathname);
}

/** A GET, or a POST if there is a body. Throws an error that is fit to show, with the `status` of any refusal. */
export async function call(path, body, timeoutMs = TIMEOUT_MS, superseded = new AbortController().signal) {
  const headers = { "Content-Type": "application/json" };
  if (token.get()) headers.Authorization = `Bearer ${token.get()}`;
  // Only the picture may be of another network than the forms', since that is how the page finds out.
  if (network && path !== "network") headers["Tallyport-Network"] = network;
  const request = body ? { method: "POST", body: JSON.stringify(body) } : {};
  const signal = AbortSignal.any([AbortSignal.timeout(timeoutMs), superseded]);
  // Otherwise Chromium holds a GET back until an equal one has ended.
  const response = await fetch(`api/${path}`, { ...request, headers, signal, cache: "no-store" }).catch(() => {
    throw new Error("the console does not answer");
  });
  if (response.status === 204) return null;
  const answer = await response.json().catch(() => null);
  if (response.ok && answer) return answer;
  // Only the console's own refusals have a status that means something.
  if (typeof answer?.error !== "string") throw new Error(`no answer of the console's came through (HTTP ${response.status})`);
  throw Object.assign(new Error(answer.error), { status: response.status });
}
