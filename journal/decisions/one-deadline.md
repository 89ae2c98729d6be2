# `--timeout` bounds what a stalled network can take (T29)

**Topic.** Commands and operations.

**Decision.** A `--timeout` that is typed is one deadline for a command that asks one thing. A long job has none while it gets answers. **Status.** In force, as [the review](#an-independent-review) left it. **Key numbers:** on a stalled shard `transfer --timeout 5` took 10 s, and takes 5.

## The problem (T29)

The flag was the patience of each wait. A transfer checks the clock, asks whether its request has expired, and waits for the outcome, and each could take all of it. A pulse took 5 s whatever the flag said.

## Options

| Option | Finding |
|---|---|
| One timer around every command | The answer would lose the id and the way to ask again, which matter most just then. It also cannot end a read of a pipe or of a mount that hangs. |
| The default of 15 s bounds everything too | A payroll of 50,000 lines takes 16 to 36 s, and an export may take hours. |
| Every wait runs until the deadline | The check of the clock would use it all, and the request would never leave. |
| **Three layers** | Chosen, at first for every command. |

Commands that can say how far they have come end their own waits. Any other is dropped 250 ms later, which also removes its temporary files. A thread ends the process 2 s after the deadline,
as a kill would, which every command already had to bear. A wait that the command can go on without gets half of what is left.

`archive rebuild` takes a shard without a pulse for lost. So its pulse is never shortened: with too little time the command exits 3, and concludes nothing. `deploy restart` likewise
names the replicas that are out only after a whole round of asking.

An audit reported shards in their order, so a deadline would have hidden all those after one that is out. It now reports each as it is checked.

## What it cost

Tests had used a short `--timeout` to skip one wait, and counted on the rest to run. They now give the time that the whole command needs.

## An independent review

A language model that had not written the change tried it. That ten limits in tests had to rise was the sign that users' command lines would break too, and they did.

| Command line that had worked | With one deadline for every command |
|---|---|
| `transfer --csv - --timeout 2`, from a program that takes 5 s | Exit 3, on a healthy network. |
| A payroll of 12,000 lines with `--timeout 3` | Exit 3 after 4,864 lines. It now pays them all, in 7 s. |
| `audit --timeout 2`, with two replicas of each shard paused | Exit 3 in three runs of six, and now in none. Killed replicas did no harm, against our guess. |
| `archive verify` of a folder | Cut short, though it asks no network. |
| `--timeout 60` on an export, to be more patient than the default | Less patient: no flag could lengthen a wait without capping the job. |

Users gained nothing by that, since `timeout(1)` caps a job. What they had lacked was a bound on waiting. So the three layers now serve only the commands that ask one thing.

| Option for long jobs | Finding |
|---|---|
| Each wait has the timeout, as at first | A named payroll on a stalled shard waits for a pulse, for the clock and for its outcome in turn. |
| A second task takes the shard's pulse, and ends the job without one | Not built. Pulses queue behind each other, so the payroll's own could take twice as long. |
| An audit ends when no chunk has come for that long | Not built. A silent replica costs 3 s, so a short timeout would still fail at random. |
| **A deadline that the first sign of life lifts** | Chosen. For a payroll that is a pulse, an outcome or a further page. For an audit or a statement it is any replica's answer. |

Five of the ten limits are back at their old values: those of `archive verify` (two), `archive rebuild` and `deploy restart` (two). The five in `payrolls.rs` stay at 15 s. Those tests need a request
to be sent to a stalled shard, which comes after a whole pulse of 5 s, and so they had relied on the very overrun that is the bug. One of them would have passed on a bare error, and now asks for `unknown`.

What remains: a payroll that waits for another plan's claim to lapse takes up to two minutes more, and says so. A store that hangs has its own timeouts.
