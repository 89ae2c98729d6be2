# W201. The notice of a reservation that was still open could be pruned

**Status.** Fixed.

**Found by** reading. [The steady clock's entry](../decisions/the-steady-clock.md#what-is-left) listed it as left.

**How it showed.** Outages lengthen a reservation, and history is pruned by the date. With over seven days of outages a reservation outlived the least retention, so its payee could not answer it while the ledger still held the money.

**Cause.** `archive prune` took 37 days to outlast any reservation.

**Fix.** It has each shard's state at hand, and now keeps every shard's history from a day before the oldest open reservation on. That needs no new format.

**Cost.** One pass over the open reservations.

**That fix was incomplete.** An operator who pruned only the payee's shard could not see the payer's reservations, and neither could one whose store had only an old state of the payer's shard.
The payee's state keeps no record of a reservation. But its history does: it gets a notice of each one's end.

| Option | Against |
|---|---|
| Refuse without every shard's state | An operator whose store has only its own shards could never prune |
| Ask the payer's replicas | A new question, which tells any operator of other cooperatives' business |
| Keep a longer margin | Outages have no limit |
| **Keep a notice until a later state of the payer's shard, or the notice of its end, shows that it has ended** | It reads segments |

**Second fix.** The last of those, in `archive/reserved.rs`. The command names the reservation that holds it back.

**Its cost.** A prune that lacks a payer's state reads and proves the segments with notices that it is about to delete, and later ones until it has seen those reservations end. It refuses if one of them is corrupt. A prune that has every shard's state reads none.
If a cooperative moved away while its reservation was open, the end is in another shard's history. Its former shard then keeps its history from there on, until it is pruned together with the payer's shard.

**In the middle of a move.** An independent test, by a language model, noticed by reading that a state vouched for every resident of its shard. But a destination has only a copy until the handover, and the copy may lack the last reservations.
If the handover was over a day late, a prune from that state could take such a reservation for ended. A state now vouches only for the cooperatives that it serves, which can only make a prune keep more. No run has shown this case, and it has no test, because the tests' archives cannot yet hold a move.

**Tests.** `archive::reserved`: one shard, the payee's shard alone, an old state of the payer's, and an end that lets the prune go on.
