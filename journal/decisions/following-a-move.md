# Clients that follow a move, and the command that makes one

**Topic.** Gateways and clients

**Status.** In use.

## The problem

A client, and everything above it, read its cooperative's shard once. A call had one home, a gateway compared that shard's heights, and a feed counted that shard's resumes.
After [a move](pausing-for-a-move.md) an open call may have been decided on either shard, and the new shard's heights may be lower than the old one's.

## Open calls

The client learns of a move as of any amendment: the old home's next proof is of the new epoch. [`core/moves.rs`](../../crates/client/src/core/moves.rs) then hands the open requests to the new home's courier, which signs them again, with the patience that they have left.
The request's bytes and id stay the same, and the ids have moved with the accounts, so a request that the old home had decided cannot be paid twice.

The old home may have decided a call whose proof has yet to arrive. So it is asked once more, and a call accepts a decision from whichever shard was home *in the deciding block's epoch*. That epoch also says which other shards must have proved it.
From the epoch of the copy on, the client keeps links to the destination, so the handover costs no dial.

## Heights

`Tallyport-Seen` asks a caller only to send the highest number that it has had.

| Option | Why not |
|---|---|
| A pair of shard and height | Every caller that follows the manual would break |
| The destination jumps above the source's height | Heights are consecutive in the log, the archive and both verifiers |
| **A cooperative's height is its shard's, plus 10¹² for each earlier stay** | |

A cooperative that never moves sees no change. JSON's exact integers allow 9,000 moves of one cooperative. Proofs and the `heights` of an outcome keep the shards' own numbers.
The sum is in one function, `Directory::height_for`, which entries, statements, accounts and the header all use.

A read is accepted only from the latest stay that the client knows of. The old home can prove the last state that it had for ever, and a destination's copy proves nothing.
A pulse is taken of a *cooperative*, and again if it shows that the cooperative has left: the old home's new block says nothing of the present.

## The command

| Option | Why not |
|---|---|
| One amendment, which the ledger carries through | A signed amendment bars every other until it is executed, and a large copy takes minutes |
| The command keeps a file of its steps | A second source of truth, which another machine lacks |
| **The command reads the next step from the network** | |

The directory says whether a copy or a move is next, and that amendment's digest is the same each time, so signers accept it again after a crash. With `--propose`, the same function gives a council its two proposals.

Progress is a question of its own, `ToReplica::Moving`, since a field in the status would have changed the wire of release 0.2.0. Any client may ask, so the answer has a percentage and no count of accounts.
The command believes three replicas. Liars could only have made it sign early, since the source itself begins no try before the copy is whole.

A limit of once-keys that nobody has stated is an equal share of the shard's, so a move to a fuller shard lowers it, and the neighbours' too. A table over its limit refuses every new key.
The command therefore reads the counts before each step, and refuses above 80%.

A give-up of a move needs only one shard's fence, and the next proposal carries the signed move as its proof. Without that, a signed move and one lost shard would stop the council for good.

## Evidence

These are from `end_to_end/moves.rs` and variations of it, with debug builds on a busy machine, so the times are only upper bounds.

| Case | Result |
|---|---|
| A cooperative moves to a new shard and back, and a second one moves too, under 32 senders and two gateways. The first move has a dead replica in each shard | Six handovers took 0.54 to 1.32 s, from signing until the new shard served. No transfer failed |
| The same load for 100 s, by hand, with 48 random moves. Each command was killed at a random moment and run again, and two replicas of a random shard were killed every few seconds | None of 22,000 transfers failed, and every receipt and entry was found. Handovers took 0.35 to 1.7 s |
| The same with 46 moves, and all seven replicas of a shard killed twelve times | None of 29,000 failed. One handover took 5.8 s, and the others at most 0.74 s |
| A payroll of 6,000 lines runs through a move | 672 lines were paid on the old shard and 5,328 on the new, in one run |
| Two idle cooperatives of 300,000 accounts each, by hand | 4.2 s for the whole command |

## What is left

A client hears of amendments only from shards that it has links to. One that has missed both the copy and the move waits for the old home, if that is down. `amend show` and a restart bring it up to date.

A cooperative's limits count at their highest so far, and the founders of a shard share half of its room by default. So a shard can take in a little under as much again, and a shard's only founder can move only to an emptier shard.
