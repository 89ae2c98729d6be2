# H38. After a prune, no replica with a new store could be seated

**Status.** Fixed.

**Found by** two independent tests, by language models. Every operator had pruned. A nominee counted the pruned segments as missing for good, so `amend seat` refused.

**Cause.** A replica learnt what was pruned only from its own store, and a new one says nothing.

**Fix.** When a patient round has found no peer with some segments, and history is old enough to have been pruned, the replica asks its peers for their horizons. If three put one of those segments below theirs, it writes
`pruned` in its own store. That is then held to the catalog's dates, like any store's word, and `archive verify` finds the store whole.

| Option | Verdict |
|---|---|
| Give up whatever is beyond the retention and nowhere to be had | It needs no message. But a loss would pass for a prune, on one clock's word. |
| Take three peers' horizon at once | The new store would lack history that other operators have chosen to keep. |

A store that still has its oldest segment is never marked.

**Tests.** `pruned::`, in the archive's tests.

**Cost.** Two new messages between peers. A replica of 0.2.0 does not answer, so three peers must be upgraded.
