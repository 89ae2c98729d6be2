# H36. A replica that was moved listened at its old address

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** The council moved a shard's seven replicas, one at a time, each with a restart. All listened where they had, and the shard answered nobody.

**Cause.** A replica bound its port by its machine's manifest, before it read its disk. Nothing amends that manifest.

**Fix.** A replica notes a move in the file `moved` as soon as it hears of it. It also [asks its peers](../decisions/one-way-to-follow.md) before it binds, in case it was down then. Its default metrics address goes with it.
The supervisor checks the same address, and follows the network before it refuses one.

**Tests.** `a_replica_that_was_moved_listens_at_its_new_address` has no peer to ask, and `a_replica_that_was_moved_while_it_was_down_asks_before_it_listens` has no note. Both failed before.

**Cost.** A start takes up to 1 s longer if fewer than five peers answer and some are silent. A replica that was down during its move, and hears no peer at its start, moves at the start after that.

An independent test, by a language model, found [H67](h67-one-move-stops-a-machine.md). Beside two paused peers of 0.2.0, a transfer committed 1.1 to 1.2 s after each of five restarts. Kills during that wait lost nothing.
