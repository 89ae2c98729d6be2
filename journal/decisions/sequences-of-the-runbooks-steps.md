# Random sequences of the runbook's steps

**Topic.** Testing and measuring.

**Decision.** A seeded test takes real processes through the documents' procedures in random order, with a small model that says which step the documents allow.

**Status.** In force. [CONTRIBUTING.md](../../CONTRIBUTING.md#sequences-of-the-runbooks-steps) says how to run it.

**Key numbers.** 38 kinds of step, twelve drawn for each seed. See [the sweeps](#the-sweeps).

## The problem

Most halts that were found after 0.2.0 came from two features that each worked alone, such as a prune and a new replica. Each procedure had a test that began with a new network.
The simulator mixes faults, but has no commands, folders or supervisors, and that is where most of those bugs were.

## The design

- **The sequence is made first, from the seed and a model alone.** Choosing each step by what the network shows would need no model, but a seed would then name nothing, and a shard that was wrongly stalled would pass for an outage.
- **A long procedure is several steps.** A proposal is half signed, and later finished or given up. Machines stop, and later start. A loss, its halt, its rebuild and its resume are four steps. So overlaps need no code of their own.
- **Each party has its own folder**, and is given a manifest only where the documents say so. `tallyport dev` shares one, which would have hidden U16, U17 and H36.
- **The seed also chooses the layout**: one to three shards, shared machines or not, stores that are lost with a disk or not, and default limits or very small ones.
- **A prune deletes.** A network that is to be pruned opens with 1,200 days of history, made by a real ledger and signed with its replicas' keys. The first prune must delete something. Moving the clocks instead takes over a hundred steps for each run.
- **An upgrade** goes to the [trial version](switching-a-format-on.md), so a format can be switched on too. CI has no earlier release's binary, but a variable can name one.
- **The load** is a payment every 0.4 s through one gateway for each shard. Afterwards each that was confirmed has its two entries once, and each that was aborted or undone has none. A resume may undo only payments that were sent in the last seconds before a busy shard's loss.
- **No step waits for a time**, but for the 6 s of heartbeats before a loss. A command is repeated only after an answer that says it came too early.

## What it does not reach

- A shard is lost only once its stores have all that it has told other shards, since the runbook has no way back otherwise.
- Before a machine is stopped, the test waits for the running replicas to vote, as the runbook asks. So no fault strikes in the middle of a catch-up. The simulator has those.
- `archive rebuild` is given no receipts, and the audit after a resume does not wait for a minute of blocks.
- Nobody lies, stores are folders, and a council member's folder is never restored. The network has its council from the plan, and is never of release 0.1.0.

## Our own mistakes

The first runs also failed because the test passed a whole answer as a consent, pruned a new store before its replica had filled it, and named a store that had never been written to.
It also expected a nominee that a resume had dropped to stop, which no document said. We took L46 for the test's own fault at first, since its log was so small.

## The sweeps

All ran on seven cores of a machine whose load average was 80 to 340, with 10 to 20 sequences at a time, and with their folders in memory.

| Seeds | Code | Ran | Failed | Why |
|---|---|---|---|---|
| From 0 | Before any fix | 162 | 63 | H36 19, [L46](../bugs/l46-a-backup-of-snapshots-alone.md) 15, [H56](../bugs/h56-a-benched-replica-stops-the-upgrade.md) 10, [H62](../bugs/h62-a-replaced-replica-runs-on.md) 3, [U16](../bugs/u16-a-newcomer-after-a-resume.md) 3, U6 3, [U17](../bugs/u17-a-new-auditor-cannot-rebuild.md) 1, [H64](../bugs/h64-no-resume-after-half-a-give-up.md) 1, and 8 of the test's own |
| From 200 | With H31, H42, T32, L46, H56 and H62 fixed | 30 | 13 | H36 10, H30 2, H56 1 |
| From 0 again | Also with H30, H36, H45, H54 and U6 fixed | 101 | 6 | [T49](../bugs/t49-a-slow-newcomer-after-a-prune.md) 2, [H68](../bugs/h68-a-backup-that-proves-nothing.md) 3, H56 1 |
| On from there | Also with T49 and H68 fixed, and later fixes as they came | 217 | 2 | [H70](../bugs/h70-nobody-tells-of-the-resume.md) 1, and [H75](../bugs/h75-half-pruned-and-two-out.md) 1, which is open |
| Seven chosen ones | The same, with machines that begin on 0.2.0's own program | 7 | 2 | A moved replica that still ran 0.2.0 did not answer, as in H36 |

A run counts for H36 if a replica did not answer afterwards. We checked 21 of those 29, and each had moved a replica.
Five seeds that had shown T49, H68 and H70 passed once those were fixed. One run of a quick seed on a real disk failed because `cp` skipped a file that was being replaced, which the test now allows for.
