# S14: several cooperatives together keep a neighbour's transfers out

**Status.** Fixed. A transfer that outgrows its reserve now [waits for its turn](../decisions/a-window-of-one-second.md#turns), and the clients' turns have gone with the allowances. `cartels::nor_its_payroll` and the replica's
`a_cartel_that_keeps_two_streams_full_costs_a_neighbour_no_transfer_of_any_size` test that. The rest of this entry is about the first fix.

**How it showed.** Every shard was healthy, and had the rules of 40 shards. Nine cooperatives filled their stream to another shard in one block, with payrolls of 1,000 legs.
All 100 simple transfers of the tenth were aborted as `shard_unavailable`.

**Cause.** The [second half of a stream](../decisions/sharing-a-stream.md) is for any cooperative that has under an eighth of it, so a few of those fill it. A full stream refused everyone.

**Fix.** Each cooperative has a reserve, as it has in a window (`has_room`, in `crates/ledger/src/commit/room.rs`). It may use a full stream while its share there, with the new prepare, is at most
its equal part of an eighth of `stream_weight`. That is a weight of 204 on 40 shards, or 102 simple transfers at once. The rule goes only by the cooperative's own share, so it does not matter what fills the stream.
A shard that is silent or late is refused to everyone, as before.

**Tests.** In the ledger's `attacks::cartels`, `several_cooperatives_cannot_get_a_neighbours_transfers_aborted` and `nor_one_that_debits_the_other_shard` failed before. Two more guard the bound.

**An independent attempt** looked for a bound that the reserves outgrow, and found none. Nothing asserts a stream's weight, and batches, slices and blocks are cut to limits of their own. A replica's own snapshot has no limit of memory, and a peer's gets more in each round.
`ample_room` allows 1,024 bytes for each unit of weight, and four kinds of transfer, one to a block, took under 200 beyond the usual room. The sum behind the 10 s goes by allowances and windows, which the reserves leave alone.
Only the figure of a quarter more was wrong: 101 aborted prepares, their aborts and 102 prepares that were not yet sent took three and a half times a reserve.

**Cost.** A stream can hold about a quarter more, and seven sixteenths at worst. No format changes, and nothing changes until a stream is full. Speed was not measured.

## What is left

**A payroll that outgrows the reserve** is still aborted, and can be sent again. `cartels::nor_its_payroll` is marked.

One attempt let a cooperative that has nothing in the stream start one transfer of any size. The marked test passed. But ten cooperatives then got 16 payrolls of 1,000 legs into the stream in place of 9, and the excess grows with their number.
A window would need the same rule, and [holds too much for the 10 s](t2-the-floor.md) already. An abort in time is better than a late outcome, so the rule was not kept.

**Turns.** Two neighbours that each claim half of the ceiling leave a cooperative [one turn at a time](t15-a-crowd-of-clients.md), though they send nothing. One turn is all that the protocol promises, but a request
that gets none in 2 s is refused while its shard has room. The replica's `turns::two_such_neighbours_leave_a_cooperative_more_than_one_turn` is marked. It shows the one turn, and no run showed the refusals.

Two rules for turns were worked through, and neither was built. An equal part of the ceiling for each of ten cooperatives is at most 1,000 legs in a deployment, which is one large payroll again.
If all neighbours together counted for half of the ceiling, ten honest ones could hold five and a half ceilings, which is nearly 14 s at the floor of speed.
