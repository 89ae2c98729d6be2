# H56. A correct replica stopped an upgrade

**Status.** Fixed.

**Found** by [the test of the runbook's sequences](../decisions/sequences-of-the-runbooks-steps.md), in 9 of its first 144 seeds, on a busy machine.

**How it showed.** `deploy restart` exited 1 after 120 s with "replica 1-1 has not come back". The runbook then says to install the old binary again. In one run that passed, the command took 79 s for a replica whose disk had just been restored.

**Cause.** The command waits for the restarted replica to lead a block. A leader that has lost a turn is put on the bench, and gets one turn in 32 to 128 rotations. In a quiet shard that is 45 to 180 s.
The command allowed for that in the other six replicas, but not in its own.

**Fix.** Without `--timeout`, the 120 s count from when the replica was last heard to vote, by three that lead. That lasts only until it has had three turns, so one that can never lead still stops the upgrade.
The first fix allowed one turn, and one more seed then failed after 310 s. We think that the replica lost that turn, since three other leaders lost theirs at about the time when it was due.
That seed failed once more in two further runs with one turn, and some of its restarts took minutes in both. It has a `timing` amendment before the upgrade. We have not traced that, nor run it with three turns.

| Option | Verdict |
|---|---|
| Take a vote for proof that it is back | A version that votes and cannot lead would reach five machines before anything stopped it. |
| Have peers forgive a replica that restarts | A liar could restart to leave the bench. |
| A longer default | The wait depends on the network's timing, and a dead replica would be reported later. |

**Tests.** Those of `deploy/comeback.rs`, in simulated time. With real processes it takes over two minutes and some luck.

**Cost.** None to the network. The command can still take minutes on such a machine.

An independent test, by a language model, ran the command beside six replicas of 0.2.0. It restarted one that had been paused eight times, refused while another was paused, and gave up after 122 s on one that could not start.
