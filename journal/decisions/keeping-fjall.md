# The gateway keeps its requests in fjall, since redb and SQLite need help too

**Topic.** Gateways and clients.

**Decision.** The request store stays in `fjall`, with [`journal.rs`](../../crates/gateway/src/journal.rs).

**Status.** In force.

**Key numbers.** `redb` did not open after 1 of 6 simulated power cuts. SQLite survived them when built with a special flag, and silently lost answered writes in 142 of 144 cases of damage.

## The problem

`journal.rs` has 235 lines, and 174 of tests, that pad, cut and rewrite another library's journal. The store promises two things. It starts after a power cut that garbles any sector which is
being written. And it never starts as if nothing were missing when damage has taken a request that had a 202 ([H22](../bugs/h22-torn-journal.md)).

## The trial

The program is `store-trial/` in `839c35de`. It makes 60 synced writes, and then one more. For a *power cut* it garbles, one at a time, each 4 KiB sector that the last write changed.
For *damage* it garbles each sector that was in use before. It then opens a copy, and looks for the 60.

| Store | Power cut | Damage |
|---|---|---|
| `redb` 3.1 | 5 whole, **1 does not open** | 9 whole, 13 refused, **5 silently wrong** |
| `redb`, with commits in two phases | Cannot be judged so, since its pages are synced before its header | 9 whole, 17 refused, 1 panic |
| SQLite, with a write-ahead log | 1 whole, **1 silently wrong** | 1 whole, **82 silently wrong** |
| The same, built with `SQLITE_POWERSAFE_OVERWRITE=0` | 3 whole | 2 whole, **142 silently wrong** |
| SQLite, with a rollback journal | Not tried | 12 refused, **3 silently wrong** |

A write took 0.2 to 0.8 ms in all of them, on a busy machine, so speed decides nothing. Failed syncs were not tried.

## Why not

`redb` writes its only header in every commit, in either mode, so it fails the first promise.

SQLite could keep the first, and would still need our count and our checksum for the second. Stores of format 1 must open whole, so `fjall` and the cutting of a torn write would stay for them. About 100 lines of
padding and rewriting would go. We estimate that a second kind of store beside the cache of entries, and a conversion that survives crashes, would be longer than that. It was not built.
