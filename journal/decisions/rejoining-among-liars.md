# A restarted replica waits a fixed time for its nonce, whatever the shard is doing

**Topic.** The log, and recovery.

**Decision.** A restarted replica normally votes once its nonce is in a final block, which liars can prevent. So a replica with
an intact log also votes once four peers have each named their latest final block twice, two leader timeouts apart, and it has
those blocks. It no longer asks that the shard stand still. In return it looks for its own signature in the certificates that it
fetches, and never trusts a log that lacks such a vote.

**Status.** In force.
A replica now also asks [its store and the other shards](../bugs/l10-witnesses.md) before it trusts its log.
One whose [marker](a-cheap-restart.md) shows that it has lost no vote does not wait at all.

**Key numbers.** Before, two liars kept a shard from deciding anything for 600 s. The first fix still left 271 and 251 transfers
later than 10 s in two full-size runs. Three more changes took the longest wait on ten shards from 10.4 s to 6.6 s.

**Words.** *Engine*: the consensus library, commonware's Simplex.

## The problem

A restarted replica votes once its [nonce is final](rejoining-by-nonce.md). At `1a76bef` it otherwise trusted its log only
after the shard had stood still. Two liars voted to nullify every correct leader's block, which had the nonce, and finalized
empty blocks of their own. So the shard never stood still and never decided anything: nothing in 600 s, with five correct,
connected replicas. One liar and one dead replica did it too. `crates/replica/tests/shard/restarts.rs` has six such
cases.

The mistake was to wait for a condition that liars control.

## What no rule can do

Suppose that replica R lost a vote in view v. To be in v it saw a certificate of v - 1, with five signers: perhaps R, two
liars and only two correct peers. So five peers' answers always include one that knows of v - 1, and four need not. But with two silent
liars, four answers are all that R will ever get, and R cannot tell an intact log from a rolled-back one. A rule that always
lets an intact replica back in must therefore sometimes let in a rolled-back one. The only question is how seldom.

## Options

Only the chosen one was built. The others fell to an attack on paper.

| Rule | What liars can do to it |
|---|---|
| Count as progress only blocks of three different leaders. A first trial ended the halt. | Help just enough. While R is out, the liars decide which blocks become final. They must only avoid blocks with the nonce, and a correct leader that has not heard of it yet, or a certificate that they kept back, resets the wait. |
| Voters refuse a block that leaves out a nonce which they know of. | Tell each correct replica a different nonce, so that correct leaders' blocks are refused. Mending that puts timing into every vote. |
| Ask peers for their views, and wait for a final block beyond four of them. | Keep certificates back, and release one whenever the wait is nearly over. It needs a deadline too, and is then the chosen rule with more messages. |
| **A wait that nothing restarts.** | Nothing: four correct peers end it. |

We made the same mistake once more. The first version took a short answer with blocks as proof that a peer had no more, and counted
only such peers. In a review, liars padded their blocks to 520 KiB, and released one just before each question, so that no answer was short. Now a peer names
its latest block, and R keeps that one target until it has reached it.

## How long a restart stalls a shard

The first version waited four timeouts, and passed every test. At 40 x 7 and 50,000 transfers a second, `colluders-and-restarts` then had 271 and 251
transfers late, with waits of up to 15 s, and 22% refused. A transfer across shards can meet several stalls in a row. The logs of one stall, on ten shards, showed 4.1 s:

| Part | Cause | Change |
|---|---|---|
| 1.3 s of waiting | Four timeouts, and peers that were asked one at a time | Two timeouts, and all are asked at once. A longer wait helps only a shard with two other faults, which probably needs the replica |
| 2.5 s more, with five voting | Liars nullified nine views in 0.3 s, and the count of failed views stretched every timeout eightfold | A timeout grows by at most a quarter of the time that the failed view took |
| Part of that | The engine started 20 views behind its peers, having dropped all that they said while it waited | It is handed the certificates that came meanwhile |

On ten shards the longest wait fell from 10.4 s to 6.6, and refusals from 13% to 4.6%, in one run each on a busy machine. The three changes were not measured apart.

## What it does to rolled-back disks

The new rule looks more permissive than the old, but it gives an adversary nothing new. R starts above the latest final block that it has.

- If a block became final beyond R's lost votes, and R has it, R is safe. Any correct peer that has that block passes it on to R.
- If none did, R can contradict itself. Two liars could always arrange that under the old rule, by falling silent.

The new check makes the second case rarer than it was. An old copy of a disk used to be trusted whenever the shard needed it. Now it
is caught if any certificate that R fetches has R's signature beyond its log, and R's signature is in five of seven certificates, or in all
while two peers are down. What is left is a disk that lost only votes which are in no certificate that correct peers hold.

The price: a shard with two replicas down and a third on an old disk now stays stopped until one of the two is back, or its operators
[overrule it](../../docs/runbook.md). That is three faults, and stopping is the safe answer.
