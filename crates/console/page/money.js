// The forms that send a transfer, follow one, and read a balance.
//
// A signed transfer is kept in the tab until its outcome is certified, even across a reload. Until
// then the form is shut, and only that same transfer can be sent again. It applies at most once.
// A form that has paid, or may have, is emptied before it opens, so a second click finds nothing to send.
//
// A panel shows only the answer to its latest question, in whatever order the answers come.

import { call } from "./api.js";
import { byId, fill, html, money, number } from "./dom.js";
import { outcome, showPath } from "./path.js";

const unsettled = {
  get: () => JSON.parse(sessionStorage.getItem("unsettled")),
  set: (signed) => sessionStorage.setItem("unsettled", JSON.stringify(signed)),
  forget: () => sessionStorage.removeItem("unsettled"),
};

export function startForms() {
  byId("add-payer").addEventListener("click", () => addLeg("debits", "From"));
  byId("add-payee").addEventListener("click", () => addLeg("credits", "To"));
  addLeg("debits", "From");
  addLeg("credits", "To");
  onSubmit("send", (fields) => signAndSend(fields).catch((error) => fill(byId("sent"), trouble(error))));
  onSubmit("follow", ({ submitter, request }) => follow(submitter.value, request.value));
  onSubmit("read", ({ account }) => answerIn("balance", "Reading…", readBalance(account.value)));
  if (unsettled.get()) showUnknown("the page was reloaded");
}

function onSubmit(form, act) {
  byId(form).addEventListener("submit", (event) => {
    event.preventDefault();
    act(event.target.elements);
  });
}

const trouble = (error) => html("p.bad", `${error.message}.`.replace(/^./, (c) => c.toUpperCase()));

async function answerIn(panel, meanwhile, answer) {
  const waiting = html("p.quiet", meanwhile);
  fill(byId(panel), waiting);
  const drawn = await answer.catch(trouble);
  // A later question has replaced this one's notice with its own.
  if (waiting.isConnected) fill(byId(panel), drawn);
}

function addLeg(side, word) {
  const input = (what, placeholder) => html("input", { "aria-label": `${word} ${what}`, placeholder });
  byId(side).append(html("div.leg", html("span", word), input("account", "COOP:MEMBER"), input("amount", "0.00")));
}

/** Rows that are left empty do not count. */
function legs(side) {
  const typed = [...byId(side).children].map((row) => [...row.querySelectorAll("input")].map((i) => i.value));
  return typed.filter(([account, amount]) => account || amount);
}

const shut = (isShut) => (byId("send").firstElementChild.disabled = isShut);

async function signAndSend({ reference }) {
  const [debits, credits] = [legs("debits"), legs("credits")];
  if (debits.length + credits.length === 0) return byId("debits").querySelector("input").focus();
  shut(true);
  try {
    unsettled.set(await call("sign", { debits, credits, reference: reference.value }));
  } catch (error) {
    shut(false);
    throw new Error(`nothing was sent: ${error.message}`);
  }
  await send();
}

async function send() {
  const signed = unsettled.get();
  fill(byId("sent"), html("p.quiet", "Waiting for certificates…"));
  const began = performance.now();
  const verdict = await call("send", signed).catch((error) => ({ outcome: "unknown", why: error.message }));
  if (verdict.outcome === "unknown") return showUnknown(verdict.why ?? "no certificate arrived in time");
  if (verdict.outcome === "in_flight") return showInFlight(verdict.shards);
  if (verdict.outcome === "committed") byId("send").reset();
  unsettled.forget();
  shut(false);
  fill(byId("sent"), html("p", outcome(verdict), html("span.quiet", ` after ${number(performance.now() - began)} ms`)));
  const { submitter, request } = byId("follow").elements;
  [submitter.value, request.value] = [signed.submitter, signed.id];
  await follow(submitter.value, request.value);
}

function showUnknown(why) {
  showUnsettled("Outcome unknown", why, "may have applied, or may yet");
}

function showInFlight(shards) {
  const names = shards.map((shard) => `shard ${shard}`).join(" or ");
  showUnsettled("In flight", `no certificate has come from ${names}`, "is decided at home, and will apply everywhere");
}

function showUnsettled(headline, why, fate) {
  shut(true);
  const giveUp = () => {
    byId("send").reset();
    unsettled.forget();
    shut(false);
    byId("sent").lastElementChild.remove();
  };
  const { submitter, id } = unsettled.get();
  fill(
    byId("sent"),
    html("p", html("b.warn", headline), `: ${why}. Transfer `, html("code", id),
      ` of cooperative ${submitter} ${fate}. Sending it again cannot pay twice.`),
    html("div.row", html("button.primary", { onclick: send }, "Send it again"), html("button", { onclick: giveUp }, "Follow it later")),
  );
}

function follow(submitter, id) {
  const [cooperative, request] = [submitter, id].map((part) => encodeURIComponent(part.trim()));
  const drawn = call(`transfers/${cooperative}/${request}`).then((path) => showPath(path, cooperative, request));
  return answerIn("path", "Reading the blocks…", drawn);
}

async function readBalance(account) {
  const { balance, held, status, shard, height } = await call(`accounts/${encodeURIComponent(account)}`);
  const asOf = `as of block ${number(height)} of shard ${shard}`;
  return status === "unknown"
    ? html("p", `There is no account ${account}, ${asOf}.`)
    : [html("p.figure", money(balance)), html("p.note", `Account ${account} is ${status}, with ${money(held)} held, ${asOf}.`)];
}
