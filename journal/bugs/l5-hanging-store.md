# L5: a store that hung held up the refill, and disks that were replaced in turn lost history

**Status.** Fixed.

**How it showed.** With stores that took connections and never answered, a new disk still lacked 8 of 8 segments after 30 s. The runbook said to wait
for `ArchiveIncomplete` to clear, which had not even fired. After seven disks, four of eight payments could not be looked up.

**Cause.** For each segment the refill waited 20 s for the store's `pruned`, and 20 s for the segment, before it asked a peer.

**Fix.** The store has a head start of 0.5 s. Once it has missed that, peers are asked at once, and a second loop searches the store beside them, until a search
is prompt again. A replica whose store has been silent for 5 s answers its peers from its disk alone. A refill that has failed on 16 segments begins again with the newest,
and then after 32, and so on, so that years which are only in a dead store do not keep it from trying those again. The runbook names the gauges, and not the alert.

**Tests.** `hanging::disks_that_are_lost_in_turn_lose_nothing_while_the_stores_hang`, `holding::a_store_that_hangs_holds_up_a_whole_refill_for_less_than_a_second`, and on real
processes under load `archive::replacing::that_loses_nothing_while_the_store_hangs_either`. `holding::what_only_a_slow_store_has_is_still_found_there` guards the second loop.
`holding::old_segments_that_no_peer_gives_do_not_keep_a_new_one_from_being_asked_for_again` shows the new beginning. In a quarter of the seeds of `sim --in-turn` stores now hang, and in a sixth one shard has two liars. Seeds 0 to 7 draw neither.

**Cost.** With a store that takes over 0.5 s for a segment, peers serve history that the store has too. A hanging store still delays the first segment by 0.5 s.
