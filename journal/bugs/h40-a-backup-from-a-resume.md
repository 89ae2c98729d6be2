# H40. A backup from a resume gave a replica that never started

**Status.** Fixed.

**Found by** an independent test, by a language model. An operator backed up when `archive resume` said so. The restored replica ended at every start, as its key was in no manifest.

**Cause.** `restore` left out `resume.pub`, without which a replica does not ask for the amendment that names its key.

**Fix.** It [brings back every file](l29-restore-drops-a-key.md). A nominee whose manifest lacks its key now asks too, once at each start.

**Test.** The end of `way_back::the_parties_of_a_deployment_follow_the_runbook`.

An independent test, by a language model, saw the test fail when a restore left out only `resume.pub`.
