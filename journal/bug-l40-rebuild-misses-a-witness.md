# L40. `rebuild` misses later blocks that running replicas know of

**Status.** Open. No fix has been tried.

**Found by** an independent test, by a language model. A gateway had shown a shard's seven empty replicas a later certificate, or a running nominee had the block itself. `rebuild` found "no trace of a later block".

**Cause.** It reads only the tips of the seven seats' holders.

**What a fix needs.** A replica's status has no room for a header that it was shown, and its encoding must not change, so that takes a new question and answer. The client must also learn to ask a nominee.
Operators then need a way to accept such a loss, since the runbook keeps gateways running through a resume.

Until then, a receipt that is given with `--receipt` refuses the rebuild, and the runbook's comparison of each cooperative's last entry shows the rest.
