# Every command follows the network before it acts

**Topic.** Commands and operations.

**Decision.** A [session](../../crates/cli/src/bin/tallyport/session.rs) asks replicas for news as it opens. From wire 10 on, a replica answers anyone at once with a [summary](../../crates/net/src/tcp/news.rs): its epoch, its last amendment's digest, its count of rekeys, and a header that shows its shard's fence.
Only an asker that lacks something waits for a turn.

**Status.** In force. It reverses one choice of [the one way to follow](one-way-to-follow.md).

## The problem

Commands asked only before they refused something, and otherwise left it to their links. That was a wrong guess: we took it that a check which passes on an old manifest is harmless, since the replicas check again.
But they do not check who may read names ([S30](../bugs/s30-names-by-an-old-manifest.md)), or whether a list of shards is whole ([W176](../bugs/w176-an-export-of-the-former-home.md), [W177](../bugs/w177-status-left-a-shard-out.md)).
And some refusals never asked ([H116](../bugs/h116-a-folders-old-knowledge.md)). Of 21 commands, 5 answered differently from an old copy of a folder.

## The options

| How to follow | For and against |
|---|---|
| Add a call to each place that lacks one | Thirteen places had one already, and the next command would forget it too |
| Always ask as before | A replica rests for 50 ms after each stranger, so it serves twenty commands a second. The last column below shows this |
| Always ask on a link | A handshake with each replica. A member has no key, and a replaced key opens no link ([H110](../bugs/h110-a-rekey-stopped-a-provider.md)) |
| **A summary first** | Two round trips, and no signature to make or check. It needs a new wire, and the second way stays for older replicas |

These are medians in milliseconds, with the slowest in brackets. The programs were dev builds, and ran alternately against three shards, on four cores of a crowded machine.

| Command | Before | With summaries | Before, with replicas of wire 9 | After, with replicas of wire 9 |
|---|---|---|---|---|
| `balance`, 21 runs | 21 (41) | 29 (49) | 18 (36) | 50 (101) |
| `transfer`, 21 runs | 138 (195) | 143 (185) | 116 (157) | 140 (202) |
| `balance`, 64 runs, 16 at once | 44 (181) | 77 (181) | 48 (146) | 225 (385) |

Between sites the cost is two round trips, which we did not measure. A shard whose replicas are silent adds 200 ms if it is among the four that are asked.

## When nobody answers

The session waits for a second and six round trips, or for a quarter of `--timeout`, and then goes on with the folder's manifest. It does not fail, since `archive verify` and a dry run need no network, and a stalled shard may be back before the deadline.
What would be wrong with an old manifest asks a second time, for longer, and names are left out if that fails too. So `judge` stays, although we had hoped to delete it: a name that takes seconds to resolve outlasts the first asking.

`amend sign`, `amend show FILE` and `amend new-replica` dial nobody.

## What failed

- At first `transfer` followed before it set an earlier receipt aside. A command that was killed in that second would have left the old receipt in place. The number of decimals never changes, so the body is now read offline, and the names are sealed last.
- At first a gateway and a console followed before they checked their keys. One whose only key had been replaced then ended, where it used to wait for the new key.
- We meant a client to ask whenever it has lost three links to a shard. In a real outage 400 gateways would then have asked twice a second. It asks only when a replica has hung up on its keys.
