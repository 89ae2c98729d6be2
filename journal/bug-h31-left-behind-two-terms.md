# H31. Replicas that have missed two changes of seat may never catch up

**This is open, and its cause is not known.** `tallyport-lab sim --amendments --seed 944417` fails at `ea61109e`. The marked test is `replicas_that_missed_two_terms_catch_up_though_their_shard_needs_them`, in [simulator.rs](../crates/lab/tests/simulator.rs).

| Simulated time | Shard 0 |
|---|---|
| 4.3 to 7.2 s | It is paused, while the other shards execute changes of its seats |
| 7.4 and 7.6 s | Heights 23 and 25 each end a term. Seats 6 and 5 go to nominees that are still at height 21, like replica 2 |
| 9.2 s | All of its machines lose power |
| From 11.7 s | Four replicas vote. At 30 s the other three are still asking for blocks and for snapshots, and peers are still sending both |
| 81 s | The run is ended, with no block after height 25 |

No check of safety failed.
