# L40. `rebuild` missed later blocks that running replicas knew of

**Status.** Fixed.

**Found by** an independent test, by a language model. A gateway had shown a shard's seven empty replicas a later certificate, or a running nominee had the block itself. `rebuild` found "no trace of a later block".

**Cause.** It read only the tips of the seven seats' holders.

**Fix.** It asks holders and nominees alike, for their tips and for the latest header that they were shown and lack. It checks each certificate. A status has no room for that header, and its encoding must not change, so wire 8 has a new question and answer. A replica of 0.2.0 drops the question, and gives its status.

A nominee's block refuses the rebuild outright, since its store can be given. A header is all that a gateway has, so there had to be a way on:

| Option | Verdict |
|---|---|
| Only name the block | Exit 0 would still lead a script past a confirmed commit. |
| Refuse, with no flag | Operators would have to stop the gateway and restart the replicas, to make them forget. |
| **Refuse, unless `--accept-loss`** | The answer then names the lost block. The flag overrides no other trace, so it can make no money. |

**Test.** `way_back::a_block_that_only_a_nominee_or_a_gateway_knows_of_refuses_the_way_back`. It failed with either half taken out.

**Limits.** A gateway is heard only through a replica that runs, and that it has reached. Each cooperative's receipts and books cover the rest.
