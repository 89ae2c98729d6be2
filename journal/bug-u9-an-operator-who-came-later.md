# U9. Two tools failed an operator who came later

**Found by** an independent test, by a language model. `deploy restart` called a nominee's key wrong. `tallyport replica` started on copied data in a later operator's folder.

**Cause.** The first knew only seats' holders. The second knew a party's folder only by `part.toml`, which a later party lacks.

**Fix.** A nominee is restarted without a roll call. Data is checked wherever it has a mark.

**Test.** `seats::the_runbook_replaces_a_replica_that_was_caught_lying`.
