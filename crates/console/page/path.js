// One transfer's path: a lane for each shard, a dot for each block, and the evidence in a table.

import { duration, html, list, money, number, scrolling, svg, table } from "./dom.js";

/** The most legs that are spelled out on each side. */
const NAMED_LEGS = 6;

const [WIDTH, LEFT, RIGHT, LANE, RADIUS] = [880, 120, 40, 62, 11];

/** A reservation's receipt says nothing of how it ended. Its notices do, unless they could not be read. */
const UNPAID = { reserved: "Reserved at first, with no news of how it stands now", released: "Released: nothing was paid" };

const STANDINGS = { open: "Open", accepted: "Accepted", rejected: "Rejected", expired: "Expired" };

/** What a request is called, unless it is a plain payment or its legs say it. */
const KINDS = {
  return: "a return of",
  reserve: "a reservation",
  accept: "an acceptance of reservation",
  reject: "a rejection of reservation",
  expire: "the expiry of reservation",
  open: "the opening of account",
  block: "a block on the debits of account",
  freeze: "a freeze of account",
  unfreeze: "the end of the freeze or block of account",
  close: "the closing of account",
};

const called = ({ name, of, account } = {}) => KINDS[name] && [KINDS[name], of && [" ", html("code", of)], account && ` ${account}`];

const quoted = (reference) => reference && [" · ", html("q", html("bdi", reference))];

export function outcome({ outcome, state, reason, account, explanation, reservation }) {
  if (reservation) {
    const { status, paid, amount } = reservation;
    return html(status === "accepted" ? "b.good" : "b.warn", `${STANDINGS[status]}: it has paid ${money(paid)} of ${money(amount)}`);
  }
  if (outcome === "committed") return html("b.good", "Committed");
  if (outcome === "unpaid") return html("b.warn", UNPAID[state]);
  if (outcome === "never_decided") return html("b.bad", "Too late: it never applied, and never will");
  if (outcome === "void") return html("b.warn", `Void: it moved nothing, but the payment may have been made. ${explanation}`);
  return [html("b.bad", `Aborted: ${reason.replaceAll("_", " ")}`, account && ` (${account})`), ` · ${explanation.replace(/\.$/, "")}`];
}

/** Whether what was found can still change. */
export const isOpen = ({ state, reservation }) => state === "reserved" && (reservation?.status ?? "open") === "open";

function acceptance({ reservation }, follow) {
  const name = reservation?.acceptance;
  return name && html("p.note", "It was accepted by transfer ", html("button.link", { onclick: () => follow(name) }, html("code", name)), ".");
}

/** `follow` is called with the name of another transfer that the user has chosen. */
export function showPath(path, follow) {
  const { submitter, id, body, steps, is_whole } = path;
  const row = (step, index) => [
    html(`span.step.${step.signers ? "decided" : ""}`, index + 1),
    `+${duration(Math.max(0, step.time_ms - path.made_ms))}`,
    html("span", { title: `${step.digest}, led by ${step.shard}-${step.leader}` }, `${step.shard} / ${number(step.height)}`),
    step.events.map((event) => deed(event, step, path)).join(" "),
    step.signers
      ? html("span.proved", `signed by ${step.signers.join(" ")}`)
      : html("span.quiet", `linked by hash to ${1 + steps.findIndex((s) => s.shard === step.shard && s.signers)}`),
  ];
  return [
    html("div.row.summary", html("p", outcome(path), " · ", describe(body)), download(body.receipt, id)),
    html("p.note", "Transfer ", html("code", id), ` of cooperative ${submitter}.`),
    acceptance(path, follow),
    diagram(path),
    table("The blocks", ["", "Block time", "Shard / block", "What the block holds", "Why it is final"], steps.map(row)),
    !is_whole && html("p.note", "Earlier blocks are not shown: they need the auditor's key, and replicas keep them only for a while."),
  ];
}

/** Another cooperative's transfer, by this console's own entries or notices. */
export function showShare(share, follow) {
  const { submitter, id, kind, reference, own_legs } = share;
  const row = ({ account, is_credit, amount, other, height }) => {
    const sides = [account, other ?? "not named"];
    return [...(is_credit ? sides.reverse() : sides), money(amount), number(height)];
  };
  return [
    html("p", outcome(share), called(kind) && [" · ", called(kind)], quoted(reference)),
    html("p.note", "Transfer ", html("code", id), ` of cooperative ${submitter}.`),
    acceptance(share, follow),
    table("Your part of it", ["From", "To", kind.name === "reserve" ? "Reserved at first" : "Amount", "Block"], own_legs.map(row)),
    html("p.note", `Any other legs, its path and its receipt are for cooperative ${submitter} and the auditor to see.`),
  ];
}

export function describe({ kind, debits, credits, reference }) {
  const side = (legs) => {
    const named = legs.slice(0, NAMED_LEGS).map(([account, amount]) => `${account} (${money(amount)})`);
    return list(legs.length > NAMED_LEGS ? [...named, `${legs.length - NAMED_LEGS} more`] : named);
  };
  if (debits.length + credits.length === 0) return called(kind);
  const from = debits.length === 0 ? "issued" : `from ${side(debits)}`;
  const to = credits.length === 0 ? "out of the network" : `to ${side(credits)}`;
  return [called(kind) && [called(kind), ", "], `${from} ${to}`, quoted(reference)];
}

function download(hex, id) {
  const save = () => {
    const href = URL.createObjectURL(new Blob([Uint8Array.from(hex.match(/../g), (pair) => parseInt(pair, 16))]));
    html("a", { href, download: `${id}.receipt` }).click();
    URL.revokeObjectURL(href);
  };
  return html("button.push", { onclick: save }, "Save receipt");
}

function deed({ kind, from }, { shard }, { home, outcome }) {
  const decision = shard !== home ? "Home's commit, applied." : outcome === "aborted" ? "The decision: abort." : outcome === "void" ? "The decision: void." : "The decision: commit.";
  return {
    request: "The signed request.",
    preview: "A preview of the request, to hold and vote on early.",
    prepare: "Home's prepare.",
    pledge: `Shard ${from}'s early yes.`,
    yes: `Shard ${from}'s yes.`,
    no: `Shard ${from}'s no.`,
    decision,
    credit: "This shard had said yes in advance, so it was not asked.",
  }[kind];
}

/** Each message that a block took, as the step that sent it, the step that took it, and its kind. */
function messages({ steps, home }) {
  const find = (shard, wanted) => steps.find((s) => s.shard === shard && s.events.some(({ kind }) => kind === wanted));
  const source = ({ kind, from }, { shard }) => ({
    prepare: () => [find(home, "request"), "prepare"],
    pledge: () => [find(from, "preview"), "vote"],
    yes: () => [find(from, "prepare"), "vote"],
    decision: () => [shard !== home && find(home, "decision"), "commit"],
  })[kind]?.() ?? [];
  return steps.flatMap((step) => step.events.map((event) => [step, ...source(event, step)])).filter(([, sender]) => sender);
}

function diagram(path) {
  const { steps, home, made_ms } = path;
  const lanes = [...new Set([home, ...steps.map(({ shard }) => shard).sort((a, b) => a - b)])];
  const firstMs = Math.min(made_ms, steps[0].time_ms);
  const spanMs = Math.max(1, steps.at(-1).time_ms - firstMs);
  const y = (shard) => LANE * lanes.indexOf(shard) + LANE / 3;
  const place = (step) => [LEFT + ((WIDTH - LEFT - RIGHT) * (step.time_ms - firstMs)) / spanMs, y(step.shard)];
  const lane = (shard) => [
    svg("path.rule", { d: `M${LEFT - 20} ${y(shard)}H${WIDTH}` }),
    svg("text.lane", { x: 0, y: y(shard) }, `Shard ${shard}`, shard === home && ", home"),
  ];
  const dot = (step, index) => {
    const [x, y] = place(step);
    return svg(`g.${step.signers ? "decided" : ""}`, svg("circle", { cx: x, cy: y, r: RADIUS }), svg("text", { x, y }, index + 1));
  };
  const arrows = messages(path).map(([taker, sender, kind]) => arrow(place(sender), place(taker), kind));
  const kinds = ["prepare", "vote", "commit"].filter((kind) => messages(path).some((message) => message[2] === kind));
  const key = (kind) => html(`span.key.${kind}`, kind);
  return html(
    "figure",
    scrolling("A diagram of the blocks",
      svg("svg", { viewBox: `0 0 ${WIDTH} ${LANE * (lanes.length - 1 / 3)}`, role: "img" }, lanes.map(lane), arrows, steps.map(dot))),
    html("figcaption.legend", kinds.map(key),
      html("span.push", `${duration(spanMs)} of block time, from the signing`)),
  );
}

/** It is bowed, so that it does not run through a dot on its way. */
function arrow([x1, y1], [x2, y2], kind) {
  const distance = Math.hypot(x2 - x1, y2 - y1);
  const bow = Math.abs(y2 - y1) > LANE ? Math.sign(y2 - y1) * 0.15 * distance : 0;
  const turn = `translate(${x1} ${y1}) rotate(${degrees(y2 - y1, x2 - x1)})`;
  const angle = Math.atan2(bow, distance / 2);
  const [dx, dy] = [(RADIUS + 1) * Math.cos(angle), (RADIUS + 1) * Math.sin(angle)];
  const tip = `translate(${distance - dx} ${dy}) rotate(${degrees(-dy, dx)})`;
  return svg(
    `g.arrow.${kind}`, { transform: turn },
    svg("path", { d: `M${dx} ${dy}Q${distance / 2} ${bow} ${distance - dx} ${dy}` }),
    svg("path.head", { transform: tip, d: "M-7 -3.5L0 0L-7 3.5" }),
  );
}

const degrees = (y, x) => (Math.atan2(y, x) * 180) / Math.PI;
