# U6. Two commands did not follow amendments

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** `amend issue` called a new agent's key wrong. In a machine's folder, `archive export` said that an admitted cooperative did not exist.

**Cause.** The agent's key was judged by the manifest alone. The export did ask, but in a way that needed a cooperative's key or the auditor's, and a machine has neither.

**Fix.** [One way to follow](../decisions/one-way-to-follow.md), which needs no key. Recovery keys had the first mistake too, and every command that names a cooperative had the second. The export also reads its store's amendments first, so it works with the network down.

**Tests.** `an_issue_follows_the_amendment_that_names_its_agent` and `a_folder_without_a_key_learns_of_a_newcomer_from_the_replicas_or_from_its_store` failed before.

**Cost.** A key that is really wrong is refused only after the replicas have been asked.

U6 also put a newcomer on a halted shard. `status_shows_a_halted_shard_that_runs_and_no_newcomer_is_put_there` has that fix.

An independent test, by a language model, had a machine's folder without a key follow a network that mostly ran 0.2.0. It found nothing.
