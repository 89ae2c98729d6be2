# L37: two shards that were resumed in turn made money

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** Shards 1 and 2 lost all disks after a payment of 500.00 from 1 to 2. Only one store of shard 2 had it, and that was away. Both were rebuilt, and shard 1 was resumed. The store turned up, and shard 2 was rebuilt again with it.
Every command exited 0. The payer had its money back, and the payee kept and spent it.

**Cause.** `rebuild` and `amend resume` asked whether any other shard had seen beyond the backup. Neither asked whether the backup had seen beyond another shard's resume.

**Fix.** A ledger knows the latest view of each other shard on which it has acted. Both commands now refuse a backup for which a resume has undone that view.
Holding it against the other shard's running state would not do, since that soon has later views, and as many new batches.

**Test.** `no_shard_resumes_with_a_credit_whose_debit_another_shards_resume_has_undone`, on real processes, failed before.

**Cost.** The second shard must go on from before the payment, and so loses what it decided afterwards. Replicas cannot enforce the rule, since an amendment names only a block's digest. [The audit](w76-the-audit-passed-made-money.md) now shows a breach.

**An independent test,** by a language model, let the second shard run while it was halted. That still made money: [L42](l42-a-halted-shard-ran-on.md).
