# T65. Distant liars that hold out break the ten seconds, and more often with the new bench

**Status.** Open, and untraced.

**How it shows.** `tallyport-lab sim --ground distant --campaign 40 --strategies hold-out --seed 590300 --seeds 24` fails three seeds at c50bf887, one at eb55f895 and one at 76339acc.
In the failures that we read, outcomes were late, or aborted as unavailable although every shard had its quorum. None was wrong.

**Suspects.** [The bench's entry](a-bench-by-cover.md#what-is-left) has them, and two cures that failed. An independent test, by a language model, also saw the bench take a correct leader and neither liar,
in `sim --seed 122095 --gateways --ground slow-disks` at 589b442e. That seed's longest wait rose from 7.05 to 8.3 s.

**Test.** `distant_colluders_that_hold_out_delay_no_transfer_past_ten_seconds`.
