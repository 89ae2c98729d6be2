// The forms that send a transfer, follow one, and read a balance.
//
// While a transfer is unsettled the form is shut, unless the user puts that transfer off. It stays
// in sight either way, and can be sent again, which applies it at most once. A form that has paid,
// or may have, is emptied before it opens, so a second click finds nothing to send.
//
// A panel shows only the answer to its latest question, in whatever order the answers come, and
// only until its form is edited. No path or balance that is shown is older than the latest sending.
// A path that can still change says when it was read, and is read again.

import { call } from "./api.js";
import { byId, fill, html, money, number, redraw } from "./dom.js";
import { describe, isOpen, outcome, showPath, showShare } from "./path.js";
import { followed, network, openRecords, unsettled } from "./records.js";

/** The latest answer about each unsettled transfer that this tab has sent, by its id. */
const news = new Map();

/** The outcomes that lookups have found for those. No later sending takes one back. */
const ended = new Map();

/** The ids of those that this tab looks up. */
const watched = new Set();

const NO_CERTIFICATE = "no certificate arrived in time";

/** The pause between lookups of an unsettled transfer. */
const WATCH_MS = 5_000;

/** What may stay as it is for days is looked up ever less often, down to this. */
const LONGEST_WATCH_MS = 60_000;

const SIDES = { debits: { word: "From", party: "payer" }, credits: { word: "To", party: "payee" } };

const pause = (ms) => new Promise((resume) => setTimeout(resume, ms));

let isSending = false;

/** An amount with the network's decimals, to show their number. */
let zero = null;

export function startForms(id, decimals) {
  openRecords(id);
  zero = (0).toFixed(decimals);
  for (const [side, { party }] of Object.entries(SIDES)) {
    addLeg(side);
    byId(`add-${party}`).addEventListener("click", () => addLeg(side).querySelector("input").focus());
  }
  connect("send", "outcome", signAndSend);
  connect("follow", "path", ({ submitter, request }) => followNamed(request.value, submitter.value));
  connect("read", "balance", readBalance);
  addEventListener("storage", drawUnsettled);
  drawUnsettled();
  const latest = followed.get();
  if (latest) (unsettled.has(latest) ? pointAt : follow)(latest);
}

function connect(form, panel, act) {
  byId(form).addEventListener("input", () => fill(byId(panel)));
  byId(form).addEventListener("submit", (event) => {
    event.preventDefault();
    act(event.target.elements);
  });
}

const trouble = (problem) => html("p.bad", `${problem}.`.replace(/^./, (c) => c.toUpperCase()));

async function answerIn(panel, meanwhile, answer) {
  const waiting = html("p.quiet", meanwhile);
  fill(byId(panel), waiting);
  const drawn = await answer.then((parts) => html("div.certified", parts), (error) => trouble(error.message));
  // A later question, or an edit, has removed this one's notice.
  if (waiting.isConnected) fill(byId(panel), drawn);
}

function addLeg(side) {
  const { word } = SIDES[side];
  const input = (what, placeholder) => html("input", { "aria-label": `${word} ${what}`, placeholder });
  return byId(side).appendChild(html("div.leg", html("span", word), input("account", "COOP:MEMBER"), input("amount", zero)));
}

const rowsOf = (side) => [...byId(side).children].map((row) => [...row.querySelectorAll("input")]);

const isEmpty = (field) => !field.value.trim();

/** Rows that are left empty do not count. */
const legs = (side) => rowsOf(side).filter((row) => !row.every(isEmpty)).map((row) => row.map((field) => field.value.trim()));

/** The first field that is needed and empty, and what to call it. */
function findGap() {
  for (const [side, { party }] of Object.entries(SIDES)) {
    const rows = rowsOf(side);
    const place = legs(side).length === 0 ? 0 : rows.findIndex((row) => row.some(isEmpty) && !row.every(isEmpty));
    const field = rows[place]?.find(isEmpty);
    if (field) return { field, name: `the ${field === rows[place][0] ? "account" : "amount"} of ${party} ${place + 1}` };
  }
}

async function signAndSend({ reference }) {
  const form = { debits: legs("debits"), credits: legs("credits"), reference: reference.value };
  if (form.debits.length + form.credits.length === 0) return byId("debits").querySelector("input").focus();
  const gap = findGap();
  await whileSending(async () => {
    let transfer;
    try {
      if (gap) throw new Error(`${gap.name} is empty`);
      const { submitter, id, request } = await call("sign", form);
      transfer = { submitter, id, request, form };
      unsettled.keep(transfer);
    } catch (error) {
      return fill(byId("outcome"), trouble(`nothing was sent: ${error.message}`));
    }
    if (!hasFailed(await send(transfer))) byId("send").reset();
  });
  gap?.field.focus();
}

const hasFailed = (verdict) => ["aborted", "never_decided"].includes(verdict?.outcome);

/** Forgets a transfer. If it can never pay, its legs go back into the form, unless that is in use. */
function settle(transfer, verdict) {
  const form = unsettled.get(transfer)?.form;
  unsettled.forget(transfer);
  if (!form || !hasFailed(verdict) || ![...byId("send").querySelectorAll("input")].every(isEmpty)) return;
  byId("send").elements.reference.value = form.reference;
  for (const side of Object.keys(SIDES)) {
    while (rowsOf(side).length < form[side].length) addLeg(side);
    form[side].forEach((texts, place) => texts.forEach((text, column) => (rowsOf(side)[place][column].value = text)));
  }
}

async function whileSending(work) {
  const hadBalance = byId("balance").hasChildNodes();
  isSending = true;
  // The control that has the focus is about to be disabled.
  byId("sent").focus();
  byId("follow").reset();
  followed.set(null);
  fill(byId("path"));
  fill(byId("balance"));
  fill(byId("outcome"), html("p.quiet", "Waiting for certificates…"));
  drawUnsettled();
  await work();
  isSending = false;
  drawUnsettled();
  if (hadBalance || byId("balance").hasChildNodes()) readBalance();
}

/** Shows how it ended, if it did, and returns the verdict. */
async function send(transfer) {
  const began = performance.now();
  pointAt(transfer);
  const { submitter, id, request } = transfer;
  const verdict = await call("send", { network, submitter, id, request }).catch((error) => ({ outcome: "unknown", why: error.message }));
  if (["unknown", "in_flight"].includes(verdict.outcome)) {
    news.set(transfer.id, { why: NO_CERTIFICATE, ...verdict });
    fill(byId("outcome"));
  } else {
    settle(transfer, verdict);
    const took = html("span.quiet", ` after ${number(performance.now() - began)}\u00a0ms`);
    fill(byId("outcome"), html("p", outcome(verdict), took), html("p.note", "Transfer ", html("code", transfer.id), ", ", describe(transfer.form)));
    if (verdict.outcome !== "never_decided") follow(transfer);
  }
  return verdict;
}

/** Keeps a transfer's notice true. The notice stays until the user has acted on it. */
async function watch(transfer) {
  const { submitter, id } = transfer;
  watched.add(id);
  if (!news.has(id)) news.set(id, { why: "no answer has been seen" });
  while (!ended.has(id)) {
    await pause(WATCH_MS);
    if (!unsettled.has(transfer)) return watched.delete(id);
    const earlier = news.get(id).why;
    try {
      ended.set(id, await call(`transfers/${submitter}/${id}`));
    } catch ({ status, message }) {
      if (status === 410) ended.set(id, { outcome: "never_decided" });
      else news.get(id).why = [404, 503].includes(status) ? NO_CERTIFICATE : message;
    }
    if (ended.has(id) || news.get(id).why !== earlier) drawUnsettled();
  }
  if (byId("balance").hasChildNodes()) readBalance();
}

function drawUnsettled() {
  const transfers = unsettled.all();
  byId("send").firstElementChild.disabled = isSending || transfers.some(({ isPutOff }) => !isPutOff);
  if (!isSending) transfers.filter(({ id }) => !watched.has(id)).forEach(watch);
  fill(byId("unsettled"), !isSending && transfers.map(notice));
}

function notice(transfer) {
  const { submitter, id, form, isPutOff } = transfer;
  const { shards, why } = news.get(id);
  const [headline, cause, fate] = shards
    ? ["In flight", `no certificate has come from shard ${shards.join(" or ")}`, "is decided at home, and will apply everywhere"]
    : ["Outcome unknown", why, "may have applied, or may yet"];
  const action = (label, act) => (spec) => {
    // The button is about to be drawn anew, or removed.
    const onclick = () => (byId("sent").focus(), act());
    return html(spec, { onclick }, label);
  };
  const setAside = (record) => () => {
    record();
    pointAt(transfer);
    drawUnsettled();
  };
  const sendAgain = action("Send it again", () => whileSending(() => send(transfer)));
  const lookUp = action("Look it up", () => followAnother(transfer));
  const putOff = action("Follow it later", setAside(() => unsettled.keep({ ...transfer, isPutOff: true })));
  const dismiss = action("Dismiss", setAside(() => settle(transfer, ended.get(id))));
  if (ended.has(id)) {
    return html("div", html("p", outcome(ended.get(id)), ": transfer ", html("code", id), form && [", ", describe(form)], "."),
      html("div.row", lookUp("button.primary"), dismiss("button")));
  }
  const [first, second, advice] = form
    ? [sendAgain, lookUp, "Sending it again cannot pay twice, but a new transfer can."]
    : [lookUp, dismiss, "Its accounts and amounts were forgotten with the token. Look it up, or check the payer's statement, before you pay anew."];
  return html(
    "div",
    html("p", html("b.warn", headline), `: ${cause}. Transfer `, html("code", id), ` of cooperative ${submitter}`, form && [", ", describe(form), ","],
      ` ${fate}. ${advice}`),
    html("div.row", first("button.primary"), (isPutOff ? second : putOff)("button")),
  );
}

/** Puts a transfer's id in the form that follows one, where a reload puts it again. */
function pointAt({ submitter, id }) {
  const fields = byId("follow").elements;
  [fields.submitter.value, fields.request.value] = [submitter, id];
  followed.set({ submitter, id });
  fill(byId("path"));
}

/** A name, COOP.ID, says itself whose transfer it is. A key may have points too. */
function followNamed(text, cooperative = "") {
  const [, named = "", rest] = text.trim().match(/^(\d+)\s*\.\s*(.*)$/) ?? [];
  const submitter = cooperative.trim() || named;
  // Only the ledger can tell a name from a key, so it gets the whole text.
  const isName = /^[0-9a-f]{8}-[0-9a-f-]{27}$/i.test(rest);
  const id = isName ? `${named}.${rest}` : cooperative.trim() ? text.trim() : rest;
  if (submitter && id) followAnother({ submitter, id });
  else fill(byId("path"), trouble("give a cooperative and an id or a key, or a name of the form COOP.ID"));
}

function followAnother(transfer) {
  if (!isSending) fill(byId("outcome"));
  follow(transfer);
}

/** A browser has six connections to the console, so a question that is no longer shown must give its own back. */
let following = new AbortController();

async function follow(transfer) {
  following.abort();
  const { signal } = (following = new AbortController());
  pointAt(transfer);
  const shown = html("div", html("p.quiet", "Reading the blocks…"));
  fill(byId("path"), shown);
  // A later question, or an edit, removes what is shown.
  for (let pauseMs = WATCH_MS; shown.isConnected; ) {
    const { drawn, isFinal, isQuiet } = await readPath(transfer, shown, signal);
    const asked = html("p.note", { "aria-live": "off" }, `That was at ${new Date().toLocaleTimeString("en-GB")}. This page will ask again.`);
    redraw(shown, drawn, !isFinal && asked);
    if (isFinal) return;
    await pause(pauseMs);
    while (document.hidden) await pause(WATCH_MS / 5);
    pauseMs = isQuiet ? Math.min(2 * pauseMs, LONGEST_WATCH_MS) : WATCH_MS;
  }
}

/** What to show of a transfer, whether that `isFinal`, and else whether it `isQuiet`: it may stay so for long. */
async function readPath(transfer, shown, superseded) {
  const { submitter, id } = transfer;
  const settleAs = (verdict) => {
    // Its notice goes only if something else shows the outcome.
    if (!shown.isConnected || !unsettled.has(transfer)) return;
    settle(transfer, verdict);
    drawUnsettled();
    if (byId("balance").hasChildNodes()) readBalance();
  };
  try {
    const path = await call(`transfers/${encodeURIComponent(submitter)}/${encodeURIComponent(id)}`, null, undefined, superseded);
    settleAs(path);
    const drawn = html("div.certified", (path.own_legs ? showShare : showPath)(path, followNamed));
    return { drawn, isFinal: !isOpen(path), isQuiet: Boolean(path.reservation) };
  } catch ({ status, message }) {
    return { drawn: trouble(message), isFinal: status < 500 && status !== 404, isQuiet: status === 404 };
  }
}

function readBalance() {
  const account = byId("read").elements.account.value.trim();
  if (!account) return;
  const drawn = call(`accounts/${encodeURIComponent(account)}`).then(({ balance, held, status, shard, height }) => {
    const asOf = `as of block ${number(height)} of shard ${shard}`;
    return status === "unknown"
      ? html("p", `There is no account ${account}, ${asOf}.`)
      : [html("p.figure", money(balance)), html("p.note", `Account ${account} is ${status}, with ${money(held)} held, ${asOf}.`)];
  });
  answerIn("balance", "Reading…", drawn);
}
