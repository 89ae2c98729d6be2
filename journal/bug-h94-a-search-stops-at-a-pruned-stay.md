# H94. A search stops at a pruned stay

**Status.** Open.

**Found** by [the independent test of caps, names and searches](runs/caps-names-and-searches-from-outside.md).

**How it shows.** A cooperative is paid on shard 1, moves to shard 0, and is paid there. Shard 0's history is pruned, and shard 1's is not yet. At a gateway that has not cached those entries,
`GET /v1/statement?end_to_end=ID` for a payment of today gives an empty page, whose `next_page` is a 410, `cursor_too_old`. docs/gateway.md says that a search passes over pruned entries.
[`a-search-stops-at-a-pruned-stay.py`](scripts/caps-from-outside/a-search-stops-at-a-pruned-stay.py) shows it. `return_of` is refused in the same way.

**Cause.** The first page reads the entries that are kept, and ends at the gap. Its `next_page` has `after`, and `show` in `gateway/src/api/paging.rs` passes over pruned entries only for a page that has none.

**Cost.** It is a refusal, and no wrong answer. It takes a move, and shards that are pruned unevenly. `order=newest` finds the payment, and the 410 has a `resume_after` to go on from.

**A fix** would have `next_page` say that its search passes over what is pruned.
