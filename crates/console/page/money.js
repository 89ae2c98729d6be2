// The forms that send a transfer, follow one, and read a balance.
//
// A signed transfer is kept in the tab until its outcome is certified, even across a reload. Until
// then the form is shut, and only that same transfer can be sent again. It applies at most once.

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
  onSubmit("send", "sent", signAndSend);
  onSubmit("follow", "path", ({ submitter, request }) => follow(submitter.value, request.value));
  onSubmit("read", "balance", ({ account }) => readBalance(account.value));
  if (unsettled.get()) showUnknown("the page was reloaded");
}

function onSubmit(form, output, act) {
  byId(form).addEventListener("submit", (event) => {
    event.preventDefault();
    reporting(output, act(event.target.elements));
  });
}

const reporting = (output, work) =>
  work.catch((error) => fill(byId(output), html("p.bad", `${error.message}.`.replace(/^./, (c) => c.toUpperCase()))));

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
  shut(true);
  try {
    unsettled.set(await call("sign", { debits: legs("debits"), credits: legs("credits"), reference: reference.value }));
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
  unsettled.forget();
  shut(false);
  fill(byId("sent"), html("p", outcome(verdict), html("span.quiet", ` after ${number(performance.now() - began)} ms`)));
  const { submitter, request } = byId("follow").elements;
  [submitter.value, request.value] = [signed.submitter, signed.id];
  await reporting("path", follow(submitter.value, request.value));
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

async function follow(submitter, id) {
  fill(byId("path"), html("p.quiet", "Reading the blocks…"));
  const [cooperative, request] = [submitter, id].map((part) => encodeURIComponent(part.trim()));
  fill(byId("path"), showPath(await call(`transfers/${cooperative}/${request}`), request));
}

async function readBalance(account) {
  const { balance, held, status, shard, height } = await call(`accounts/${encodeURIComponent(account)}`);
  const asOf = `as of block ${number(height)} of shard ${shard}`;
  fill(byId("balance"), status === "unknown"
    ? html("p", `There is no account ${account}, ${asOf}.`)
    : [html("p.figure", money(balance)), html("p.note", `Account ${account} is ${status}, with ${money(held)} held, ${asOf}.`)]);
}
