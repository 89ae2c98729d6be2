// The three figures at the top: the rate, the latency and the audit.

import { byId, count, duration, html, money, number, redraw, svg } from "./dom.js";

/** A trend shows at least the first of these spans. It is broken where nobody looked for the second. */
const LEAST_SPAN_MS = 30_000;
const GAP_MS = 6_000;

export function drawRates({ trend, time_ms }) {
  const now = trend.at(-1)?.time_ms === time_ms ? trend.at(-1) : {};
  const rate = (perS) => (perS > 0 && perS < 10 ? perS.toFixed(1) : number(perS));
  redraw(byId("rate"), rate(now.per_s));
  redraw(byId("latency"), duration(now.p50_ms), html("small", "p50"), duration(now.p99_ms), html("small", "p99"));
  redraw(byId("rate-trend"), chart(trend, time_ms, ["per_s"], rate));
  redraw(byId("latency-trend"), chart(trend, time_ms, ["p99_ms", "p50_ms"], duration));
}

/** Lines from zero up, with time running to the right. */
function chart(trend, nowMs, series, word) {
  const peak = Math.max(0, ...trend.map((point) => point[series[0]] ?? 0));
  const spanMs = Math.max(LEAST_SPAN_MS, nowMs - (trend[0]?.time_ms ?? nowMs));
  const line = (name) => {
    const points = trend.filter((point) => point[name] != null);
    const moves = points.map((point, index) => {
      const isJoined = index > 0 && point.time_ms - points[index - 1].time_ms <= GAP_MS;
      const [x, y] = [100 - (100 * (nowMs - point.time_ms)) / spanMs, 98 - (94 * point[name]) / (peak || 1)];
      return isJoined ? `L${x} ${y}` : `M${x} ${y}h0`;
    });
    return svg(`path.${name}`, { d: moves.join("") });
  };
  return [
    svg("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" }, series.map(line)),
    html("span", `last ${duration(spanMs)}`, peak > 0 && ` · peak ${word(peak)}`),
  ];
}

export function drawAudit({ checking, latest, obstacle }, { shards, time_ms }) {
  // A button that is truly disabled loses the focus. The console ignores a second click.
  byId("run-audit").ariaDisabled = checking != null;
  const age = latest && `${duration(Math.max(1_000, time_ms - latest.time_ms))} ago`;
  const verdict = latest?.balanced ? html("span.good.certified", "Balanced") : html("span.bad", "Violation");
  const note =
    checking != null ? `Checked ${checking} of ${count(shards.length, "shard")}…`
    : obstacle ? html("span.bad", `The latest try failed: ${obstacle}.`)
    : latest ? latest.details && findings(latest.details)
    : "It downloads every account, and adds them up against the opening total.";
  const headline = latest ? [verdict, html("small", age)] : html("span.quiet", checking != null ? "Running" : obstacle ? "Not finished" : "Not run yet");
  redraw(byId("audit"), html("p.figure", headline), html("p.note", note));
}

function findings({ violation, total, accounts, held, in_flight }) {
  if (violation) return html("span.bad", violation);
  const parts = `${money(held)} held, ${money(in_flight)} in flight between shards`;
  const note = in_flight.startsWith("-") ? " That is negative because a payee's shard was read later than the payer's." : "";
  return `All ${money(total)} is there, in ${count(accounts, "account")}: ${parts}.${note}`;
}
