# A deadline passes only when three different leaders say so

**Topic.** Committing across shards.

**Decision.** A transfer is aborted for late votes only once blocks of three different leaders show that its deadline has
passed. One of the three is correct, so liars cannot abort a healthy transfer by dating their blocks ahead. The leases of
[standing votes](standing-votes.md#what-fresh-means) use the same rule.

**Status.** In force. Liars that cost correct leaders their turns can delay such a deadline.

**Key numbers.** A leader may date its block 2.5 s ahead, which is all the time that some transfers have for their votes. The
rule delays an abort by two blocks.

**Words.** *Standing vote*: a shard's yes vote, given in advance, on credits to its open accounts.

## The problem

A leader may date its block 2.5 s ahead, and a transfer with an old key waits only 2.5 s for its votes. So one liar could abort that transfer.

## What changed

A deadline now passes when three different
leaders have said so, which costs two blocks. Leases had used three leaders *in a row*. Two liars can hold that up whenever a correct leader between them loses its view, so deadlines and leases now go by each leader's latest block.
