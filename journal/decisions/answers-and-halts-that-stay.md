# Answers and halts that stay as they are

**Topic.** Gateways and clients.

**Status.** In force.

A review of 0.2.0's own documents listed each wrong answer and halt that they admitted. Most became bugs with files of their own, and the limits of the archive are [listed apart](what-the-tools-cannot-keep.md).
The rest are here. Each was examined for a fix by reading the code, and none of these options was built.

## Answers

| Limit | Option | Why it fails |
|---|---|---|
| A spreadsheet saves the account `1:70` as `2:10`, which is paid | Refuse every account that could be a time | The file has the very bytes of a payment to `2:10`, and members 10 to 59 of every cooperative could then never be paid. One leading zero anywhere already refuses the file. |
| Whole amounts in major units pass as minor ones | Demand `--units` | The file again has the bytes of a right one, and every documented command for minor units would break. The payment is a hundredth, so nothing is overpaid. `--expect-total` shows it. |
| A command without a key pays again when it is run again, and so does **Send** in another browser | Refuse a transfer that is like a recent one | Two equal transfers are often meant, and [likeness paid payrolls twice and short](a-payroll-is-known-by-its-name.md). Only the caller can say that two calls are one, by `--key` or `retry`. |
| A second gateway can answer from before a commit that the first has shown, if the caller sends no `Tallyport-Seen` | Have each read wait for a block that is made after the call | Nothing in such a call says that it is the same client's, which is whom the promise is to. Every read would stop while the shard has no quorum. Each balance names its height and time. |
| A gateway that is cut off says `pending` of a decided transfer | Say that it is cut off | `pending` says only that the gateway has no certificate. It cannot tell being cut off from a stalled shard. |
| The Python client takes a gateway's balances on trust | Send the proof with each balance | That is a new feature. The gateway checks the proof, and a false gateway has the cooperative's key, with which it can make any lower balance true. |
| A payer is shown debited while the payee's shard is down | | [N17](../bugs/n17-in-flight.md) has the attempt. |

## Halts

| Limit | Option | Why it fails |
|---|---|---|
| Three lost disks stop a shard until its operators act | Let the four others go on | The three may have signed a final block with the two that could be lying. Going on would undo it. |
| `/readyz` does not show that the next disk may be replaced | Have it wait for the whole history | A segment that is lost for good would then keep all seven unready for ever, and so stop each rolling restart. The runbook's step reads the two gauges that do show it. |
| A hold lasts through its home's outage, even past a reservation's deadline | Let it go after a time | Home may have committed and debited its own payers before it stopped. Letting go would half-apply the transfer. |
| The upgrade from 0.1.0 pauses a shard, has no way back, and leaves old credits that cannot be returned | Run both formats side by side | Format 1's blocks have no proof of a single credit, and what five replicas have certified cannot be given one. [The design](one-history-in-two-formats.md) has the rest. Later upgrades need no pause. |
| Catching up needs 8 Mbit/s | Wait longer for each piece | The repeats also tell the peer to keep its snapshot in memory, and a peer of 0.2.0 lets go of that after two such waits. At the planned load a replica's own traffic is about 10 Mbit/s, so it could not stay caught up either. |
| Three full disks stop a shard while their store is away | Drop history to make room | That history has no other copy. |
| A log that cannot be read stops its replica | Begin a new one, with amnesia | An error of a moment on three machines, such as a shared volume's, would destroy three logs, and turn an outage into a lost shard. Stopped, the replica is one fault, and the runbook's steps for a dead disk apply. |
| A full quota stops a replica | Start again when room comes | The disk shows room all along, so there is no gain to see. The supervisor starts it again every 10 s at most. |
| A store's path that is written by hand into a hung mount and out with `..` hangs | Take `..` off without looking | After a link that names another folder, where the replica would then keep history. No command writes such a path. |
| Without a quorum, liars pile up empty blocks | Drop the blocks of past views | A replica cannot know that a block which it has voted for was not notarized, and its vote promises to keep it. Each takes some hundred bytes, and a view ends only on five votes. |
| After a resume, a webhook stops at an entry that every store has lost | Pass over it | The receiver would not be told whether that entry was undone. The webhook says so and waits, and loses nothing. |
| One cooperative's panic ends a gateway of several | Go on without that one | They share the heights that they have seen, which the broken invariant may have spoiled. A restart loses no request. No such panic is known. |
| Nothing bounds their memory together | One bound for all | Each has its own, so the sum is bounded. A common one would let a busy cooperative have its neighbours refused. |
| A first council can state a limit below what a cooperative has, and so let a shard outgrow its room | Refuse that amendment | Every shard must judge an amendment alike, and none knows another's accounts. The proposed limits leave half of each shard's spare room, which is up to 29 million accounts. |
