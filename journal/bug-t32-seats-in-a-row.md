# T32. Changes of seat in quick succession stop a shard's streams

**This is open.** It costs time, and loses nothing. `tallyport-lab sim --ground distant --amendments` failed in 3 of 60 seeds at `d69b6198`: 954024, 954038 and 954045.
Each changes two or more seats of one shard, about 2 s apart. The marked test is `seats_that_change_in_a_row_among_distant_sites_delay_no_transfer_past_ten_seconds`, in [simulator.rs](../crates/lab/tests/simulator.rs).

## The cause

A shard takes [no slice that was certified before its source's last change of seat](replacing-a-replica.md). So a stream stands still from when its receiver executes a `Seat`, until its source
has executed that too and has a final block in the new term. With a round trip of 200 ms that takes 2 to 4 s. If the receiver has executed the next `Seat` by then, the stream never moves.

Seed 954038 replaces all of shard 0. These are its simulated seconds at `375b2c50`:

| Epoch | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|
| Shard 1 proposes the amendment | 8.9 | 10.1 | 12.2 | 13.4 | 14.7 | 15.6 | 16.8 |
| Shard 0's first final block of that term | 10.6 | 12.1 | 14.1 | 15.7 | 17.5 | 18.8 | 20.6 |

Shard 1 proposed its first delivery from shard 0 at 20.7 s. In seed 954024 two changes stopped a shard's streams for 6 s, just after a power cut of the whole network. Seed 954045 was not traced that far.

## What could be tried

Neither was built.

- Refuse a slice only when three of its signers are retired, as a client does. One or two changes would then stop no stream. It loosens a rule that guards money, and tags need the same rule, so it needs the model check first.
- Have `amend submit` hold a `Seat` back until the shard's last one is 10 s old.
