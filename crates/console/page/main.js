// Asks for the network's picture about once a second, while the page is visible, and draws it.

import { call, takeTokenFromLink, token } from "./api.js";
import { byId, count, html, list, redraw } from "./dom.js";
import { drawAudit, drawRates } from "./figures.js";
import { startForms } from "./money.js";
import { unsettled } from "./records.js";
import { drawBacklogs, drawHeldBack, drawLoads, drawShards, drawVerdict } from "./shards.js";

const PAUSE_MS = 900;

/** The console waits two seconds for a replica, and may be in the middle of another's turn. */
const PATIENCE_MS = 6_000;

/** The network that the page was first drawn for. One address may serve another later. */
let network = null;

let hasForms = false;

async function refresh() {
  try {
    const { picture, audit, access, held_back, loads } = await call("network", null, PATIENCE_MS);
    network ??= picture.network;
    if (network !== picture.network) return startOver();
    document.body.classList.remove("stale");
    redraw(byId("network"), `network ${picture.network.slice(0, 8)}`);
    drawVerdict(picture, audit, held_back);
    drawHeldBack(held_back);
    drawLoads(loads);
    drawRates(picture);
    drawAudit(audit, picture);
    drawShards(picture);
    drawBacklogs(picture);
    drawCharter(picture);
    drawAccess(access);
    if (access && !hasForms) {
      hasForms = true;
      startForms(picture.network, picture.charter.exponent);
    }
  } catch (error) {
    drawNoNews(error.message);
  }
}

/** An old picture must never pass for a healthy network. */
function drawNoNews(why) {
  document.body.classList.add("stale");
  document.title = "No news · Tallyport";
  byId("verdict").className = "unknown";
  redraw(byId("verdict"), html("strong", `No news: ${why}.`), "What is below is old.");
}

function startOver() {
  // Some browsers keep what was typed over a reload.
  for (const form of document.forms) form.reset();
  location.reload();
}

function drawCharter({ shards, charter: { epoch, format, currency, exponent, members, pending_on } }) {
  const name = (member) => `${member.cooperative}${member.is_suspended ? " (suspended)" : ""}`;
  const residents = (shard) => list(members.filter((member) => member.shard === shard).map(name));
  const pending = list(pending_on.map((shard) => `shard ${shard}`));
  redraw(
    byId("charter"),
    html("p", `Epoch ${epoch} · ${count(members.length, "cooperative")} · ${currency ?? "no currency named"} · ${count(exponent, "decimal")} · format ${format}`),
    pending && html("p", html("strong", `Amendment ${epoch} is pending on ${pending}.`)),
    shards.map(({ shard }) => html("p.quiet", `On shard ${shard}: ${residents(shard) || "none"}`)),
  );
}

function drawAccess(access) {
  redraw(byId("access"), describe(access));
  byId("forget").hidden = !token.get();
  byId("locked").hidden = Boolean(access);
  byId("wrong-token").hidden = Boolean(access) || !token.get();
  byId("unlocked").hidden = !access;
  byId("sending").hidden = !(access?.spends && access.cooperatives.length);
  byId("run-audit").hidden = !access?.auditor;
}

function describe(access) {
  if (!access) return token.get() ? "That token is not this console's" : "No token: no accounts";
  const { spends, auditor, cooperatives: keys } = access;
  const own = keys.length === 1 ? `cooperative ${keys[0]}` : count(keys.length, "cooperative");
  const reads = `Reads ${auditor ? "every account" : `the accounts of ${own}`}`;
  return spends && keys.length ? `${reads} · spends for ${own}` : `${reads} · cannot spend`;
}

byId("unlock").addEventListener("submit", (event) => {
  event.preventDefault();
  token.set(byId("token").value);
  event.target.reset();
  refresh();
});
byId("forget").addEventListener("click", () => {
  token.forget();
  unsettled.strip();
  startOver();
});
byId("run-audit").addEventListener("click", () => call("audit", {}).then(refresh, refresh));
addEventListener("hashchange", takeTokenFromLink);

takeTokenFromLink();
for (;;) {
  if (document.hidden) drawNoNews("this tab has been in the background");
  else await refresh();
  await new Promise((resume) => setTimeout(resume, PAUSE_MS));
}
