# T32. Changes of seat in quick succession stop a shard's streams

**Status.** Fixed.

**Found by** the simulator. It cost time, and lost nothing. `tallyport-lab sim --ground distant --amendments` failed in 3 of 60 seeds at `d69b6198`: 954024, 954038 and 954045.
Each changes two or more seats of one shard, about 2 s apart. Their test is `seats_that_change_in_a_row_among_distant_sites_delay_no_transfer_past_ten_seconds`, in [simulator.rs](../../crates/lab/tests/simulator.rs).

## The cause

A shard takes [no slice that was certified before its source's last change of seat](../decisions/replacing-a-replica.md). So a stream stands still from when its receiver executes a `Seat`, until its source
has executed that too and has a final block in the new term. With a round trip of 200 ms that takes 2 to 4 s. If the receiver has executed the next `Seat` by then, the stream never moves.

Seed 954038 replaces all of shard 0. These are its simulated seconds at `375b2c50`:

| Epoch | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|
| Shard 1 proposes the amendment | 8.9 | 10.1 | 12.2 | 13.4 | 14.7 | 15.6 | 16.8 |
| Shard 0's first final block of that term | 10.6 | 12.1 | 14.1 | 15.7 | 17.5 | 18.8 | 20.6 |

Shard 1 proposed its first delivery from shard 0 at 20.7 s. In seed 954024 two changes stopped a shard's streams for 6 s, just after a power cut of the whole network. Seed 954045 was not traced that far.

At `390b6090` the same seed showed the same: shard 1 was up to two terms ahead of shard 0, which needed about 1.6 s for each.

## The fix

[A change of seat waits](../../crates/replica/src/mempool/seating.rs) until its shard has a final block in its latest term, as for [H31](h31-left-behind-two-terms.md), and for eight block intervals after any shard's change. That is 3.4 s at a round trip of 200 ms.
It cannot be much longer, since an amendment must itself take effect within 10 s.

With that alone, 4 of 400 distant seeds still failed. Each had a single change, soon after an outage, and in each one shard had executed it 1.8 s or more before another.
The simulator's council tells one replica at a time, and the other shards heard of a change only two blocks after the first had proposed it. So replicas now pass a submitted change of seat to every shard.

New seeds then showed two faults of the pacemaker, both fixed. It took the gap between two terms' views for two failed leaders, and left their slots empty: 0.84 s in each change.
And a nominee sees links close but hears no votes, so a newcomer took a leader that had ever restarted for gone, and gave up the term's first view at once.
[The sweep](../runs/seeds-with-spaced-seats.md) has the results. What remains is [T48](t48-a-seat-just-after-an-outage.md).

| Option, not built | Against |
|---|---|
| Refuse a slice only when three of its signers are retired | One retired key and two liars can certify [a block that the shard never had](h42-misled-by-a-retired-key.md), which would then move money |
| Take an earlier term's slice if none of its signers is retired | Safe, but most certificates have the leaving key, and two liars can see that all do |
| Have `amend submit` wait 10 s | It binds no other way of submitting |

**Test.** Also `streams_get_several_blocks_between_two_changes_of_seat` and `a_terms_first_block_comes_on_time_and_its_newcomer_waits_for_it`.

**Cost.** Replacing a whole distant shard takes longer by six such waits. Each change of seat costs every replica one message to each other shard.

An independent test, by a language model, changed five seats of two shards in under 4 s, on real processes with no delay between sites. All of about 1,100 transfers across shards committed, the slowest in 2.1 s, and the balances matched. So they did with four replicas of 0.2.0 in each shard.
