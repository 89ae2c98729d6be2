# The pause before a cooperative moves

**Topic.** Format 3

**Status.** In use.

## The problem

A receipt names the shards of a transfer by the epoch of its blocks. So no transfer may be recorded by one shard before a
cooperative's move and by another after it. The shards change epoch at different moments, and each has credits, prepares and
pledges in flight. The move needs a moment at which none of those names the cooperative, and nobody else should have to wait for it.

[`moving/pause.rs`](../../crates/ledger/src/moving/pause.rs) has the rules. In short: the source asks every shard to hold such
requests back, each says when it is quiet, and the one block of the source that then executes the amendment is the commit point.

## Finding the quiet moment

| Option | Hops between shards before the commit point | What else it needs |
|---|--:|---|
| Each shard waits until its own batches are acknowledged | 4: the request, its last batches, their acknowledgements, the answer | Prompt acknowledgements, and a block to take each. The relay sends a bare one only after some blocks without traffic, and one makes no block due |
| **Each shard sends a marker on every stream, and waits for everybody's** | 3: the request, the markers, the answer | One small message for each pair of shards |

The first was the design on paper, and its first model. The second is the Chandy-Lamport marker. It came from reading `relay/relayer.rs`,
where acknowledgements are lazy on purpose. A marker is an ordinary message, so it is repeated if lost and makes a block due, and neither the relay nor the pacemaker changed.
Only the second was built, so the hops are counted and not timed.

The design on paper also stopped every pledge during a pause. Only one that names the cooperative depends on where it is, so only those stop.

## A flaw in the design: a council that is stuck

The design gave a move up by the existing fence. It was written when a member could sign both a round's amendment and a fence that leaves a lost shard out.
[Format 3](one-signature-a-round.md) forbids that, which is harmless for an ordinary amendment, because any shard that is left can execute it.
A move needs *every* shard. So with a signed move and any one shard lost, the council could neither finish the round nor open the next, nor therefore halt and resume that shard.

| Option | Why not |
|---|---|
| Let members sign the fence that leaves a shard out after all | The lost shard may be the source, and may have executed the move. That is the disagreement which format 3 removed |
| The source's fence alone opens the next round | It is sound, but no help when the source is the lost one |
| **Any one shard's fence opens it** | |

Two rules make that sound. A shard that has fenced the round answers no try, and a shard whose answer stands executes no fence of that round.
The source needs every answer, so one fence proves that the move is dead. A rival of the same round cannot have enough signatures once the move has.

**What is left.** If the source is lost for good while every other shard's answer stands, nobody can know whether it has committed, as with any lost coordinator.
That window is about one hop long, and only a resume of every shard leads out of it.

## The model

`cargo test --workspace --test models moves` takes about 30 s of CPU. A shard is one correct state machine, and streams keep their order.
It checks that one shard serves the cooperative, that a transfer has one placement, applies once and gets a receipt, that shards agree on each amendment, and that nothing waits for ever.

| Scenario | States |
|---|--:|
| Two tries with timeouts, three kinds of transfer in turn | 122,000 to 374,000 |
| A pledge from a fourth shard | 154,000 |
| Two concurrent transfers, three pairs | 1,800 to 18,000 |
| There and back, eight kinds and one pair | 1,100 to 15,000 |
| A give-up by any one shard's fence | about 200,000 |
| Each shard lost, halted and resumed at any point | about 270,000 each |

Larger ones were run once, and were sound: all eight kinds with two tries (up to 982,000 states), a co-paid transfer with each shard lost (up to 1.46 million), and a give-up with two tries (4.1 million).
The first version let a shard send its marker and its answer at any later time, and three of its checks did not end in a minute. The ledger sends both at once, so the model now does too.

It has eleven broken twins: ids left behind, no wait for messages, a marker that overtakes a pledge, pledges during a pause, unnumbered tries, a home that times out, any shard executing first,
no wait for the arrival, a fence after an answer, an answer after a fence, and a resumed shard that notices a move only by executing it.
It has no clocks, standing votes or readers, and a resume in it loses nothing that another shard has seen.

## Time

| What | Design on paper | Built | Why |
|---|---|---|---|
| Payrolls | A new era on arrival | Nothing | Once-keys have replaced eras, and they move with their floor |
| Reservations, once-keys, return windows | An offset from the elapsed time | An offset from the steady clock, and the window's own count of days | The clock goes on from the source's *witnessed* time, so that a liar's date on the source brings no deadline forward. That is a small step back, which could cross a midnight twice without the count |
| Periods that have ended | The source's last date is a floor for the cooperative | It is a floor for the destination's booked date | A booked date is in the header, so it cannot be one cooperative's |

That floor could end the days of the destination's other cooperatives early, if a wrong clock has left the source booked hours ahead.
Waiting for the date to come would keep the cooperative down for those hours. So the destination declines a try when it is over 5 s behind, and the source ends the pause at once.
That check had [two holes](../bugs/l58-a-move-handed-on-a-wrong-date.md).

## Standing votes and marks

Every shard drops its votes on the cooperative when it enters the new epoch. The planted bug `a-cover-outlasts-a-move` shows why: the cooperative leaves, closes an account, and comes back,
and a credit on the old vote is then lost. It takes a second withdrawal in flight to show, since the new vote otherwise overtakes the old one.

Home now leaves a mark for a co-payer on its own shard. A move can part the two, and a captured new home could have drawn on the signature again. It costs a co-paid transfer one hash, and a plain one a test for an empty list.

## Patience

The first try waited 1 s, whatever the shards' pace. With blocks 420 ms apart, three hops do not fit in that, and each failure costs a pause and a rest.
A try now waits for eight of the source's latest block intervals if that is longer, and never over 3 s. The ledger takes the interval from the header, and not from the manifest's timing.

## In the simulator

`tallyport-lab sim --amendments --moves` moves up to three cooperatives back and forth among liars, and aims the moves at power cuts. The checker follows placement by the height at which each stay ended.
With `--ground roomy`, a request that a move gets refused or aborted is a failure.

1,238 seeds ran to their end, on three builds, and 8 failed. None lost money or gave a wrong answer. The last 650 were on one build, with gateways, returns, reservations, once-keys,
an added shard, the switch of format, slow disks and colluders. They made 1,248 moves, 611 of them back to a former home, and gave 375 up.

| Seeds of those 650 in which it met | The copy | The pause | The handover or the arrival |
|---|--:|--:|--:|
| A power cut | 508 | 320 | 167 and 78 |
| A change of seat | 377 | 55 | 230 |
| A fence | 331 | 159 | 166 |

| Found | Cause | Now |
|---|---|---|
| A copy never ended | One block's parts filled a narrow stream, so the copy began again | Mended |
| A stream never emptied | Ids of a wrong date go round their queue in every block, and the copy sent them each time | Mended |
| A gateway panicked, which ended two sweeps | A liar's height overflowed when the cooperative's stays were added to it | Mended |
| A call waited until its deadline | The client had the destination's proof as a participant, and not yet home's. After the move it took that proof for home's, and wanted no other | Mended. The first guess, that the former home's relay could no longer fetch proofs, was wrong, and its fix changed nothing |
| Two holds that no transfer explained | The trace had two pledges outstanding. The checker did not know that a co-payer can pledge before a move makes its debit local | The checker allows that for a co-payer only. That seed was not run again on its own build |
| A stream called stuck | The 10 s counted from the last request, while a move was still under way | They count from a move's last step too |
| A stream called stuck | Three copies of 50,000 accounts were still being sent, and ended 4 s later | Open, in the simulator |
| Refusals 5.1 s after an outage, with sites 200 ms apart | Not traced. It was before the client's new windows and the longer patience | Open |
| A booked date in 2106, twice | A wrong date in a shard's first block, or in its last of format 2. No cooperative had moved | Open, in the simulator, which has neither a planned date nor the command's check |

A later sweep of 172 seeds, at 4d12fb4fa, had neither the stuck copy nor a date in 2106. Twelve moves were never made, for [a fix that was too strict](../bugs/l58-a-move-handed-on-a-wrong-date.md), and one of the 32 seeds with sites 200 ms apart showed [T66](../bugs/t66-a-try-just-after-a-recovery.md).
The three sets that had failures, 132 seeds, pass at 140c2063b. Of 240 new seeds at 693963a6a, one failed, again as T66.

**Resumes.** The simulator cannot resume a shard at all, since that needs fresh machines and a checker that knows what was undone. So the ledger has a seeded test of its own, `resumed_moves.rs`: in 300 seeds a source, a destination or a third shard is lost at a random block of a move, and is halted and resumed.
It found nothing. It also reaches the window in which only a resume of every shard helps, and only with a lost source.

Nineteen [planted bugs](../../testing/planted-bugs/README.md) cover the twins and the faults of the ledger's side, and a test of the ledger catches each. They have not been run against the simulator.

## What remains

- The simulator should count a copy's progress as work when it waits for the streams to empty.
- No seed of the simulator resumes a shard, and it has no payroll command.
- What the checks for a pause cost a plain transfer has not been measured.
