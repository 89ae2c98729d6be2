# Which of the admitted limits of security can be lifted

**Topic.** The code.

**Finding.** Of the limits that [SECURITY.md](../../SECURITY.md#known-limits) admits, those about faulty majorities and retired keys follow from what is trusted. Two could be narrowed, and have been.

**Status.** In force. A record. All but the last section is reasoning, of which nothing was built or run.

## No rule can work

| Limit | Why |
|---|---|
| Three liars in one shard make money on all | Two quorums of five among seven share three replicas. If those lie, the shard certifies two rival blocks, and each looks to another shard just like a true one. A shard that executed its neighbours' blocks too would be no shard. [The audit](../bugs/w76-the-audit-passed-made-money.md) can only show the damage |
| Retired keys forge proofs of their own epoch | A receipt must verify offline for ever, under the keys of its epoch. Whoever has five of those keys can make the same bytes later. Keys that erase their past would help only if erased in time, which is what destroying a retired key does now |
| No history refutes a forged certificate of absence or lapse | It is a quorum's signed word, and in no block. A request that did commit is proved by looking it up |
| A program that has missed a retirement trusts the old keys | With only a manifest, and with no correct replica in reach, it sees just what it would if nobody had been retired. A manifest could expire, but then a network that passes no amendment would stop |
| A copied council key signs twice | Signing is offline, so neither copy can know of the other. A restored key now [has its record](../bugs/s19-restore-drops-signatures.md) as of its backup, and cannot know of what it signed later. Such a member counts as one of the third that may lie |
| Floods of handshakes | Until a handshake ends, a stranger cannot be told from a member. [Measured](../bugs/s4-strangers-at-a-gateway.md), they delay only new connections. Only a firewall knows members by address |
| Cooperatives that together fill a shard make a neighbour's excess lapse | Their requests are valid, and the neighbour keeps an equal share. More than that would need a price |
| A payee can check guesses at the other legs of a credit of format 1 | Those entries are certified, and the payees have them already |

## It would be a new feature

| Limit | What it would take |
|---|---|
| Keys are not encrypted on disk | A service that restarts by itself must be able to read them. A passphrase beside the key protects nothing, so it takes a hardware module or an encrypted disk |
| Tokens have no rate limit | A token is its cooperative's own, and can use only that cooperative's share of the replicas. A limit would be a new setting, with no default that suits both a small member and a large one |
| One flooder's ids take over 256 MiB of a replica | That is bounded by `id_limit`, which is part of a running network's id. A new network can plan a lower one |

## It has been narrowed

- **A shard that was down could take a slice under retired keys,** since it went by the amendments that it had executed. Its leaders and voters now go by those that they have heard of, and a shard that answers a starting replica's question names its epoch.
  `a_shard_takes_no_slice_under_keys_that_it_has_only_heard_to_be_retired` shows the first. It can cost a view, if a leader hears of a change last. A shard that has heard nothing is the program that has missed a retirement.
- **A lagging replica takes a block that one retired key and two liars certify.** It now [recovers from that](../bugs/h42-misled-by-a-retired-key.md).
