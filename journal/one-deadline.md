# `--timeout` bounds the whole command

**Decision.** A `--timeout` that is typed is one deadline for the process. **Status:** in force. **Key numbers:** on a stalled shard `transfer --timeout 5` took 10 s, and takes 5.

## The problem (T29)

The flag was the patience of each wait. A transfer checks the clock, asks whether its request has expired, and waits for the outcome, and each could take all of it. A pulse took 5 s whatever the flag said.

## Options

| Option | Finding |
|---|---|
| One timer around every command | The answer would lose the id and the way to ask again, which matter most just then. It also cannot end a read of a pipe or of a mount that hangs. |
| The default of 15 s bounds everything too | A payroll of 50,000 lines takes 16 to 36 s, and an export may take hours. |
| Every wait runs until the deadline | The check of the clock would use it all, and the request would never leave. |
| **Three layers** | Chosen. |

Commands that can say how far they have come end their own waits. Any other is dropped 250 ms later, which also removes its temporary files. A thread ends the process 2 s after the deadline,
as a kill would, which every command already had to bear. A wait that the command can go on without gets half of what is left.

`archive rebuild` takes a shard without a pulse for lost. So its pulse is never shortened: with too little time the command exits 3, and concludes nothing. `deploy restart` likewise
names the replicas that are out only after a whole round of asking.

An audit reported shards in their order, so a deadline would have hidden all those after one that is out. It now reports each as it is checked.

## What it cost

Tests had used a short `--timeout` to skip one wait, and counted on the rest to run. They now give the time that the whole command needs.
