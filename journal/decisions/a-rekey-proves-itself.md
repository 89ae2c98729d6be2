# A rekey proves itself, and travels like an amendment

**Topic.** Format 2.

**Decision.** A cooperative's recovery key signs a [`Rekey`](../../crates/protocol/src/rekey.rs). Every program's `Network` keeps those that it has heard of, and every shard puts each in a block, as a step that begins no epoch.
One function, `Network::signing_key`, says which key counts, for frames, co-signatures, links and key files.

**Status.** In force. It is in the simulator's `--amendments`, where its first 30 seeds passed 221 rekeys to every shard. It has no model.

## The problem

A stolen key could be replaced only by a council, which signs offline and may take hours. The [specification](format-2.md) put the key in home's `Resident`, and told other shards by a stream's message.
Building it showed four faults in that text. All were found by reading, and none by a run.

| The specification | Its fault | Now |
|---|---|---|
| Anyone may hand a rekey to a leader | That takes a link. The thief can hold every seat that the old key may have, and the new key opens none yet | A link's first grant carries the rekey, and a replica that has no seat for it first hangs up on the old key |
| The recovery key signs the cooperative, a number and the key, and the council's change resets the number | If the council replaces only the signing key, a thief replays the rekey of a key that it stole earlier | It also signs the two keys that the directory lists |
| Numbers count 1, 2, 3 | An offline machine does not know the last number. Two keys under one number make every link fail without a word | The number is the date in seconds, or one more than the last that is known |
| A stream tells the other shards | A gateway checks other cooperatives' co-signatures, and has no stream | Replicas and clients compare counts, as they do epochs |

## Options

| Where the key is | For | Against |
|---|---|---|
| In the `Resident` | A client gets a certified proof that it is in force | 36 more bytes to hash for each cooperative in each block. Checking a block's inputs would need the state. Links and clients need a second copy anyway |
| **In the `Network`** | No cost until there is a rekey, and one lookup for every reader | The command believes three replicas' word, and has no certificate. A ledger must drop what its manifest has heard of, or replicas would differ: `at_genesis` does, and a test holds it to that |

A live network keeps every version of itself, so that readers need no lock. With a plain map, 5,000 rekeys would leave about 600 MB of copies (counted, not measured). So the map is a persistent one, from `rpds`.

## What is left

- Each rekey is news for every program, so a recovery key may sign 16. Only the council gives more.
- An owner that signs two keys under one number locks itself out of some replicas, until it [runs the command again](../bugs/h58-two-rekeys-under-one-number.md).
- The cooperative's other gateways need a copy of the new key, and fail until they have it.
