# W59: `status` and the alerts missed a halted shard

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** A shard was halted, its disks turned up, and its replicas started. Every transfer into or out of it aborted. `status` said "Up", and `tallyport_shard_serving` was 1.

**Cause.** Both took a pulse for proof that a shard serves. A halted shard still makes blocks.

**Fix.** A halted shard is not serving. `status` says "halted" and exits 1, the console says so too, and `ShardStalled` fires.

**Tests.** `status_shows_a_halted_shard_that_runs_and_no_newcomer_is_put_there` and `test_a_halted_shard_that_runs_is_not_called_serving` failed before.

**Cost.** A network with a shard that is lost for good never gets exit 0 from `status`, as before while that shard was down.

**What is left.** Transfers within such a shard still commit, and a resume from an earlier `rebuild` would undo them.

An independent test, by a language model, repeated the halt for `status` and in Chromium. Both showed it, and `status` exited 0 again after a resume.
