# A folder follows amendments in one way

**Topic.** Commands and operations.

**Decision.** [`folder/news.rs`](../../crates/cli/src/folder/news.rs) is the only place where a command, a supervisor or a starting replica asks for amendments. It needs no key.
Whoever would refuse a key, a cooperative or an address by the manifest asks first, and then judges again.

**Status.** In force, but [every command now asks first](following-before-acting.md).

## The problem

There were three ways to ask. One needed a key that the network lists, and replicas' keys that the folder knew. One asked seven replicas without a key, and one asked a quorum of each shard.
Each caller chose, or forgot to: [H36](../bugs/h36-a-moved-replica.md) and [U6](../bugs/u6-commands-that-did-not-follow.md).

## The options

They were compared by reasoning.

| When to ask | Against |
|---|---|
| Whenever a folder is opened | A replica answers about twenty strangers a second, so every payment would queue. Offline commands would wait for a timeout |
| **Before a refusal, and before work that goes by the epoch** | A check that passes on an old manifest asks nobody. The replicas then refuse the key, or tell the client first |

| How a replica learns where to listen | Against |
|---|---|
| It saves amendments to its machine's manifest | A replica believes its manifest without asking its shard's fence. A lost shard's abandoned amendment would reach its neighbours on that machine, and they would refuse the next round |
| It reads its disk before it binds | It may have been down during the move, as when its old address is gone. And a port in use would show only after a long replay |
| **It takes only the address, from a note or from its peers** | One more file in a moved replica's folder |

## Who reads a manifest

| Program | How it follows |
|---|---|
| `amend`, `archive rebuild` and `resume`, `deploy restart` and `probe`, a replica | It asks first |
| `archive prune` | It asks a quorum of every shard |
| Other commands, gateways, consoles, `supervise`, `dev` | It asks before it refuses. Its links tell it the rest |
| `amend sign` and `show FILE` | Offline: the proposal has the amendments |
| `archive verify`, `export` and `seed` | The store has them too |
| `verify`, `upgrade`, `deploy join`, `assemble` and `restore` | Offline, by the files that it is given |

Rekeys are told only on a link, so a folder that has a key dials with it as well. The shards are chosen at random, since the first three may be the lost ones.
