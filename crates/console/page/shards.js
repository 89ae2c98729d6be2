// The verdict, a tile for each shard, one shard's replicas, and the backlogs between shards.
//
// What is well is drawn quietly, so that colour on the page always means trouble.

import { byId, count, duration, fill, html, list, number, redraw, svg, table } from "./dom.js";

const WORST_FIRST = ["halted", "stalled", "doubtful", "fragile", "degraded", "healthy"];

/** Beyond this many shards, tiles are small. */
const ROOMY_SHARDS = 8;

/** The most shards or replicas that a sentence names. */
const NAMED = 6;

const BY_ANOTHER_CLOCK = "by a clock that is far from this console's";

const UNSEEN = "no new block, so not all that is waiting is known";

const HINDRANCES = {
  blocks_full: "Its requests wait their turn, since the shard's blocks are full.",
  over_share: "It has had its share of the replicas' time, so its messages wait.",
  queue_full: "It sends more than its queue holds, and the excess is aborted.",
};

/** The shard that was clicked. Until there is one, the sickest is shown. */
let chosen = null;
let shown = null;

const stateOf = (replica) => (replica.caught_in == null ? replica.state : "caught");
const isMistimed = ({ clock }) => clock?.is_wrong;
const severity = (shard) => WORST_FIRST.indexOf(shard.condition);
const sickest = (shards) => shards.reduce((a, b) => (severity(b) < severity(a) ? b : a));

export function drawVerdict({ shards }, audit, heldBack) {
  const replicas = shards.flatMap((shard) => shard.replicas);
  const ofShards = (condition, is, are) =>
    sentence("Shard", shards.filter((s) => s.condition === condition).map((s) => s.shard), is, are);
  const ofReplicas = (state, is, are) =>
    sentence("Replica", replicas.filter((r) => stateOf(r) === state).map((r) => r.id), is, are);
  const isViolated = audit.latest?.balanced === false;
  const isSilent = replicas.every(({ state }) => state === "down");
  const stalled = isSilent ? "No replica answers this console." : ofShards("stalled", "is stalled", "are stalled");
  const doubtful = ofShards("doubtful", "may be stalled: too few of its replicas vote or have room", "may be stalled: too few of their replicas vote or have room");
  const unserved = [ofShards("halted", "is halted", "are halted"), stalled, !isSilent && doubtful].filter(Boolean).join(" ");
  const serving = shards.length === 1 ? "The shard is serving." : `All ${shards.length} shards are serving.`;
  const troubles = [
    ofShards("fragile", "cannot lose another replica", "cannot lose another replica"),
    ofReplicas("caught", "was caught lying", "were caught lying"),
    ofReplicas("down", "is down", "are down"),
    ofReplicas("behind", "is behind", "are behind"),
    sentence("Cooperative", heldBack.map((held) => held.cooperative), "is being held back", "are being held back"),
    sentence("Shard", shards.filter(isMistimed).map((s) => s.shard), `dates its blocks ${BY_ANOTHER_CLOCK}`, `date their blocks ${BY_ANOTHER_CLOCK}`),
    sentence("Replica", replicas.filter(isMistimed).map((r) => r.id), `goes ${BY_ANOTHER_CLOCK}`, `go ${BY_ANOTHER_CLOCK}`),
  ].filter(Boolean);
  const headline = [isViolated && "The audit found a violation.", unserved || serving].filter(Boolean).join(" ");
  const detail = troubles.join(" ") || `All ${replicas.length} replicas are voting.`;

  const verdict = byId("verdict");
  const condition = isViolated ? "stalled" : sickest(shards).condition;
  redraw(verdict, html("strong", headline), detail);
  verdict.className = condition;
  document.title = condition === "healthy" ? "Tallyport" : `${unserved || troubles[0] || headline} · Tallyport`;
}

function sentence(noun, names, is, are) {
  if (names.length === 0) return null;
  if (names.length === 1) return `${noun} ${names[0]} ${is}.`;
  if (names.length > NAMED) return `${count(names.length, noun.toLowerCase())} ${are}.`;
  return `${noun}s ${list(names)} ${are}.`;
}

export function drawHeldBack(heldBack) {
  const rows = heldBack.map(({ cooperative, shard, why }) => [html("b.warn", cooperative), shard, HINDRANCES[why]]);
  byId("held").hidden = rows.length === 0;
  redraw(byId("held-back"), table("Who is being held back", ["Cooperative", "Shard", "Why"], rows));
}

export function drawLoads(loads) {
  const busy = loads.filter(({ legs_per_s }) => legs_per_s > 0).sort((a, b) => b.legs_per_s - a.legs_per_s);
  const rows = busy.map(({ shard, legs_per_s: all, busiest }) => {
    const named = busiest.map(({ cooperative, legs_per_s }) => `${cooperative} (${Math.round((100 * legs_per_s) / all)}%)`);
    return [shard, number(all), named.join(", ")];
  });
  byId("busy").hidden = rows.length === 0;
  redraw(byId("busiest"), table("The busiest cooperatives", ["Shard", "Legs a second", "Busiest cooperatives"], rows));
}

export function drawShards(picture) {
  shown = picture;
  const { shards } = picture;
  const grid = byId("shards");
  if (grid.children.length !== shards.length) {
    const choose = (shard) => {
      chosen = chosen === shard ? null : shard;
      drawShards(shown);
    };
    fill(grid, shards.map(({ shard }) => html("button", { onclick: () => choose(shard) })));
    grid.className = shards.length > ROOMY_SHARDS ? "dense" : "";
  }
  const open = shards[chosen] ?? sickest(shards);
  shards.forEach((shard, index) => drawTile(grid.children[index], shard, shard === open));
  redraw(byId("shard"), details(open));
}

function drawTile(tile, { shard, condition, block, rates, replicas }, isOpen) {
  tile.className = `tile ${condition}`;
  tile.setAttribute("aria-pressed", isOpen);
  tile.setAttribute("aria-label", `Shard ${shard}, ${condition}`);
  const marks = replicas.map((replica, index) => mark(replica, index === block?.leader));
  const note = condition === "healthy" ? `${number(rates?.per_s)}/s` : condition;
  redraw(
    tile,
    html("span.line", html("b", html("span.roomy", "Shard "), shard), html("span.rate", note)),
    html("span.line", marks),
    html("span.line.roomy.quiet", `block ${number(block?.height)}`, html("span", `p99 ${duration(rates?.p99_ms)}`)),
  );
}

function mark(replica, isLeader) {
  const state = stateOf(replica);
  return html(`i.mark.${state}.${isLeader && state === "voting" ? "leader" : ""}`, { title: `${replica.id}: ${state}` });
}

function runs({ version, formats: { oldest, newest } }) {
  return `${version}, ${oldest === newest ? `format ${oldest}` : `formats ${oldest} to ${newest}`}`;
}

function details({ shard, condition, block, rates, replicas }) {
  const row = (replica, index) => {
    const { id, state, caught_in, height, lag, view, program, missed_turn, site, address } = replica;
    const remark =
      caught_in != null ? html("b.lie", `caught lying in view ${number(caught_in)}`)
      : index === block?.leader ? "led the latest block"
      : missed_turn && "missed its turn to lead";
    const word = html(state === "voting" ? "span" : state === "down" ? "b.bad" : "b.warn", state);
    const name = [mark(replica, index === block?.leader), " ", id];
    return [name, word, number(height), number(lag), number(view), program && runs(program), html("span.quiet", `${site} ${address}`), remark];
  };
  const facts = block ? `Its latest block is ${number(block.height)}, ${duration(block.age_ms)} old.` : "No block of it has been seen.";
  const speed = rates?.p99_ms && ` It starts ${count(Math.round(rates.per_s), "transfer")} a second, with p99 ${duration(rates.p99_ms)}.`;
  return [
    html("h3", `Shard ${shard} ${condition === "doubtful" ? "may be stalled" : `is ${condition}`}. `, html("span.quiet", facts, speed)),
    table(`The replicas of shard ${shard}`, ["Replica", "State", "Block", "Lag", "View", "Runs", "Where", ""], replicas.map(row)),
  ];
}

/** A square with a row for each sender and a column for each receiver. */
export function drawBacklogs({ shards, backlogs }) {
  const [side, margin] = [300, 22];
  const cell = side / shards.length;
  const at = (shard, within = 0) => margin + (shard + within) * cell;
  const box = (kind, from, to, ...rest) =>
    svg(`rect.${kind}`, { x: at(to), y: at(from), width: cell, height: cell }, rest);
  const isRoomy = shards.length <= ROOMY_SHARDS;
  const filled = backlogs.map(({ from, to, batches, overdue }) => [
    box(overdue ? "overdue" : `level${Math.min(3, Math.floor(Math.log2(batches) / 1.5))}`, from, to,
      svg("title", `${from} to ${to}: ${count(batches, "batch", "batches")}`)),
    isRoomy && svg(`text.${overdue ? "inverse" : "amount"}`, { x: at(to, 0.5), y: at(from, 0.5) }, batches),
  ]);
  const every = shards.length <= 16 ? 1 : 5 * Math.ceil(shards.length / 60);
  const labels = shards.filter(({ shard }) => shard % every === 0).map(({ shard }) => [
    svg("text", { x: at(shard, 0.5), y: margin / 2 }, shard),
    svg("text", { x: margin / 2, y: at(shard, 0.5) }, shard),
    svg("path.rule", { d: `M${at(shard)} ${margin}v${side}M${margin} ${at(shard)}h${side}` }),
  ]);
  const square = svg(
    isRoomy ? "svg.roomy" : "svg", { viewBox: `0 0 ${side + margin} ${side + margin}`, role: "img" },
    svg("rect.empty", { x: margin, y: margin, width: side, height: side }),
    shards.map(({ shard }) => box("own", shard, shard)), filled, labels,
  );
  const legend = "Batches that a row's shard has sent, and a column's has yet to take. Red ones have waited two seconds.";
  redraw(byId("backlogs"), square, html("p", summary(backlogs, shards)), html("p.note", legend));
}

/** A shard that shows no new block may have sent or been sent more than the console has seen. */
function summary(backlogs, shards) {
  const unseen = shards.filter(({ block, condition }) => !block || ["stalled", "doubtful"].includes(condition)).map(({ shard }) => shard);
  const doubt = unseen.length > 0 && html("b.warn", sentence("Shard", unseen, `shows ${UNSEEN}`, `show ${UNSEEN}`));
  const late = [...new Set(backlogs.filter(({ overdue }) => overdue).map(({ to }) => to))];
  const words = "left batches waiting";
  if (late.length) return [html("b.bad", sentence("Shard", late.sort((a, b) => a - b), `has ${words}`, `have ${words}`)), " ", doubt];
  if (doubt) return doubt;
  const total = backlogs.reduce((sum, { batches }) => sum + batches, 0);
  return total ? `${count(total, "batch", "batches")} on the way, and none overdue.` : "Nothing is waiting.";
}
