# L84. A gateway overlooked failed syncs of its folders

**Status.** Fixed.

**Found by** reading.

**How it showed.** With a library that fails one `fsync`, a first start said "ready" although the name `gateways`, `gateways/COOP` or `requests/answered` had not been synced. No run went on to a power cut.

| Without this name | A power cut can take |
|---|---|
| `gateways` or `gateways/COOP` | The whole folder: the tokens, every request that had a 202, and the last header. The next start looks like a first one |
| `answered` | The count that shows a damaged journal, so that a request which had a 202 can vanish with no error. A later sync of the same folder usually saved it |

**Cause.** Both results were thrown away. The first sync was made once, at the start, where nothing could try it again.

**Fix.** One function makes `data` and syncs all three names that lead to it. The request store and the floor both call it before they keep anything, and `answered` returns its error.
So a failure ends a start like any other failed write. On a full disk the gateway starts, is not ready, and tries again each second on a thread that does not pay (H113).

A folder that the gateway may not write to is excused, since no gateway made a name in it. Otherwise a start could fail in a container whose read-only file system has no `fsync`. No test covers that exception.

**Cost.** A few more syncs of folders for each cooperative at a start. A gateway no longer starts if it may write to `gateways` or to the network's folder, but not read it.

**Test.** `gateway::syncs::a_first_start_ends_at_a_failed_sync_of_any_name_and_the_next_one_works`. Without the fix it names those three.
