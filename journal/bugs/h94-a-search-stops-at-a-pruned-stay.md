# H94. A search stops at a pruned stay

**Status.** Fixed.

**Found** by [the independent test of caps, names and searches](../runs/caps-names-and-searches-from-outside.md).

**How it shows.** A cooperative is paid on shard 1, moves to shard 0, and is paid there. Shard 0's history is pruned, and shard 1's is not yet. At a gateway that has not cached those entries,
`GET /v1/statement?end_to_end=ID` for a payment of today gives an empty page, whose `next_page` is a 410, `cursor_too_old`. docs/gateway.md says that a search passes over pruned entries.
[`a-search-stops-at-a-pruned-stay.py`](../scripts/caps-from-outside/a-search-stops-at-a-pruned-stay.py) shows it. `return_of` is refused in the same way.

**Cause.** The first page reads the entries that are kept, and ends at the gap. Its `next_page` has `after`, and `show` in `gateway/src/api/paging.rs` passes over pruned entries only for a page that has none.

**Cost.** It is a refusal, and no wrong answer. It takes a move, and shards that are pruned unevenly. `order=newest` finds the payment, and the 410 has a `resume_after` to go on from.

**Fix.** Statements take `skip_pruned=true`, and a search's `next_page` sets it. A caller's own `after` still gets the 410, since that caller has asked for every entry from there.
The Python client builds each page's query itself, so it had the same fault, and now copies that parameter too.

**No move is needed.** A gateway whose cache has entries from before a prune, and lacks some that were pruned, leaves the same gap. `a_search_passes_over_pruned_entries_that_follow_kept_ones` does that, and failed with the 410 before the fix.
