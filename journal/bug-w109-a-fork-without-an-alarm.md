# W109. A true fork was set aside with no alarm

**Status.** Open.

**Found by** an independent test, by a language model. It came with [H42's fix](bug-h42-misled-by-a-retired-key.md), and was in no release.

**How it showed.** Three old disks undid a commit, as in [L10](bug-l10-silence-proves-nothing.md), while its other two signers were down. The council replaced one of those, and the other came back.
It gave the commit up and voted, with only two lines in its log. On 0.2.0 it halts, and its gauge for `ShardForked` is 1. `status` says "Up" in both. See [the script](scripts/core/true-fork-is-set-aside.sh).

**Cause.** The gauge followed the halt. A replica cannot tell a true fork from one that a retired key has made, and either needs a person.

**Fix.** The gauge stays at 1 while there is a `fork-superseded`.

**Test.** The script failed before the fix. `a_fork_that_is_set_aside_still_raises_the_alarm` reads the gauge across a restart.

**Cost.** An operator must move that file away and restart the replica to end the alert.

**What is left.** The replica still replaces its state and history, which 0.2.0 kept. That takes more than two faults. `the_last_replica_with_an_undone_commit_keeps_it_though_a_seat_has_changed` is marked, and fails so.

No rule can keep this branch and give up H42's. The tests of H42 make their false chain with unchanged replicas on three old disks, which is just how this true one is lost. In both, a replica has a tip that a retired key has signed, and sees a later term.
They differ only in whether the key signed before its retirement, and a signature has no time. Halting in both would let two liars stop a shard. A copy of the state and history before the jump was not built: it needs room for a second disk's worth, and brings no commit back.

**An attempt that is not in this release.** [A patch](patches/w109.patch) copies the state and history before they are given up. Its test fails, since a halted replica answers no lookups and nothing else reads the copy. It has had no independent test.
