# The console believes no replica

**Topic.** Commands and operations.

**Decision.** The operators' console is one more client. It verifies what can be verified, and marks each figure as certified or
as the replicas' word. It rebuilds a transfer's path from certified blocks, so replicas trace nothing.

**Status.** In force.

**Key numbers.** With a page open on 40 shards, the console takes 6% of a core in a debug build. In a trial of the runbook, 210
of 219 transfers were seen to commit, 9 timed out during stalls, and the payee got exactly 219.

**Words.** *Early vote*: a vote on an unsigned hint, ahead of the prepare, since removed.

## The problem

An operator needs a picture most when replicas fail or lie, which is when their own metrics are worth
least. So the console is one more client, and marks each figure as certified or as replicas' word.

## Choices

**Backlogs between shards.** A replica could report them. But every header already has a root over the shard's
stream heads, so a status now carries those leaves, 48 bytes a shard. One shard's `sent` less
another's `received` is then certified. A count alone did not tell a busy stream from a stuck one, so
a batch turns red when it was already sent two seconds earlier.

**Transfers a second.** A header's `decided` is certified, but counts a commit once on each of its
shards. A new header field would change every receipt for the sake of a graph. So replicas count the
requests in final blocks, and the console takes the median of a shard's answers.

**Latency.** Timing every decision would add a step for each transfer on each replica. A replica
times one decision in each block, and weights it by the block's decisions. That figure is the time
to one shard's decision, by two machines' clocks, and so less than a client's wait for all its certificates.
The first histogram went from 5 s straight to 10 s, and showed aborts at the 5 s vote deadline as
9.3 s. It has more buckets now, and is still an estimate.

**A transfer's path.** The options:

1. **Draw it from the receipt.** That has only the blocks that recorded the decision. The prepare and
   the votes would be invented.
2. **Have replicas trace transfers.** Work for each transfer, and only their word.
3. **Walk back from the receipt.** Each header names its parent, and commits to its inputs. So the
   auditor can fetch earlier blocks from any replica's log and check them by hash alone.

The third was chosen. It costs nothing until someone asks, and shows what really happened, such as an early vote
that came too late to save a block. It reaches only as far back as the logs, and needs the auditor's
key, because a block holds everyone's requests.

## What it costs

The console asks replicas only when it is asked, and shares one round among all
viewers. With a page open on 40 shards it took 6% of a core in a debug build, by `/proc`. A replica's
HTTP port is a task on its one thread. The loop answers it on a tick that it has anyway, so the
simulator runs the same code, and an answer shows that the loop is alive. The port's default is the
replica's own at `127.0.0.2`, so that a local network needs no second range of ports.

## Access

**Tokens, not cookies.** A link carries the token in its fragment, and the page sends it as a header,
so another site cannot forge a request with it. The form signs in one call and sends in another. With a single
call, a lost answer would leave the user with no id, and the choice of paying twice or not at all.

## Trying the runbook

Two shards were deployed on seven loopback addresses, each with its supervisor, under a console,
Prometheus 2.42 and a loop of transfers. A machine was restored from its keys, all were restarted in
turn, one was replaced by a liar, three were stopped, all were stopped, and three lost their disks at
once. Of 219 transfers, 210 were seen to commit and 9 timed out during the stalls. The payee ended
with exactly 219 of them, and the audit balanced.

Three lost disks stalled the shard for good, as they must, although four replicas had everything. The
runbook's way out is safe because the new quorum is those four and one more: any older quorum shares
two of the four, which remember their votes.
