# T24: keys of a wrong date waited for that date

**Status.** Fixed. Its last part ends in format 3, where [nobody holds a request for its date](../decisions/nobody-holds-a-request.md).

**How it showed.** In the outside check's scenario `shared-date`, every clock is 80 s ahead for 15 s, and is then put right. Keys that were made meanwhile then lie in the future.

- A repeat of a key that had already committed got a 202, `pending`, at the other gateway for up to 47 s, on seeds 62 and 63. **This is fixed.**
- On seed 62, 63 transfers that were still open when the clocks stepped back waited for up to 42 s. **This is fixed too**, [below](#open-transfers).

**The cause.** Home admits no id that is dated over `id_lead_ms`, or 10 s, ahead. So a gateway holds such a request until its date is near, and it asked the ledger nothing meanwhile.
It looked up only a key that was over 60 s ahead, before refusing it.

**The fix.** A gateway looks an id up for as long as it holds the request. By reading, the client and the command do not have the mistake. They hold no request for its date, and home answers a used id
whatever its date. The command looks a key up before it refuses it as too early.

**The test.** `gateway::clocks::a_key_that_paid_while_every_clock_was_ahead…` got the 202 without the fix. With the fix, `shared-date` kept every promise in one run on each of the two seeds, and no wait was over 2.2 s.
The second wait did not show in those runs, though nothing had cured it.

**The cost.** A held request now has a lookup, which asks up to two replicas each second. A key that is less than 10 s ahead is not held, and costs nothing more.

## Open transfers

**The cause.** An open transfer was neither committed nor aborted until the shard's date was within 10 s of its key's time. A gateway cannot say "no" by itself: the signed request has left it, and can commit when its date comes.
Only home can end it, and home took nothing that was dated ahead.

**The fix.** Home takes a withdrawal however far its id is dated ahead. The id is then used like any other, and the queue already keeps such ids until their dates. So the request cannot pay later, and nothing about forgetting has changed.
A gateway or a command sends the withdrawal once its own clock and a pulse both put the key over 10 s ahead, and further ahead than when it took the request. A key that was early from the start is still held, and pays.

- The pulse alone would not do. After a stall a liar can date a block behind, and would get timely transfers withdrawn while every clock is right.
- A cooperative has room for 16,384 early ids, which is all that a client may have outstanding. Without a bound it could slowly fill `id_limit` with ids that are never forgotten.
- An id that is bound to an era still waits. The step back has ended it, and a payroll's claims rely on their dates.

**Set aside without a trial.** Committing the request early would break each search of entries that starts from a key's time. Admitting ids only up to the latest date that the shard has had would miss keys that were made during a stall.

**The tests.** `gateway::clocks::a_transfer_that_is_open_when_every_clock_steps_back…` was marked, and now passes unchanged. `so_is_one_that_a_stopped_gateway_or_a_command_had_sent` has an error of an hour.
In the ledger's `dates`, `a_request_of_a_wrong_date_can_be_withdrawn_at_once…` sends the request again when its date comes, and `only_a_few_ids_can_be_withdrawn_early…` guards the bound.

**The cost.** Such a transfer is aborted as `expired`, where it could have paid late. A joint one reads `unsigned`, even if it had every signature. A restart of its gateway, or `retry`, also aborts a key that was over 10 s early from the start.
Each queue of ids has 12 more bytes of state, so old snapshots do not load. Each open request has one more timer. Speed was not measured.

**Limits.** A gateway whose own clock is still ahead withdraws nothing. One that first gets the key after the step takes it for an early key: it holds it for up to 50 s, or refuses it, and finds any outcome that another gateway brings about.

## What that fix missed

An independent attempt found that **a cooperative could still fill `id_limit` at its leisure.** An id that is neither ahead nor 60 s old stops all forgetting behind it. Early ids that are dated a minute apart become so one after another,
and 16,384 of them last for 11 days. That is 256 MiB in each home replica, where a pile had been at most 70 s of a flood.

**The fix.** While a cooperative has early ids, and a queue of over a sixteenth of `id_limit`, a block moves young ids to the back as it does those that are ahead. Any other queue is treated as before.
`dates::ids_that_were_withdrawn_early_cannot_take_turns_to_hold_up_the_rest` failed before. Such a cooperative can still keep 524,288 ids, which is 16 MiB. No format has changed.

**What held, by reading.** An early id is forgotten only once its date is 60 s past, and then leaves a trace or a span like any other, so none is decided twice. The count of early ids is in the header's state and the snapshot.
An early id widens only its own cooperative's spans in the catalog. A liar's pulse withdraws nothing unless the gateway's own clock also puts the key over 10 s ahead, and a withdrawal only ever gives a certified outcome.
The new timer first fires after 1 s, when most requests have ended. Its cost was not measured.

**A limit.** Early ids count until the latest of their dates. So after one that is years ahead, a cooperative has 16,384 for all those years, and further ones wait as they used to.

**The tests.** The two in `dates` fail if home takes no early withdrawal. The two on real processes passed in 12 and 5 runs, most of them with four or eight networks to a core.
With eight to a core, the wait that may take 10 s took at most 82 ms.

## A key that is first seen after the step

It is still held for up to 50 s. Withdrawing it at once was considered, and not built. To the gateway it is the key of a caller whose clock is fast, and the documents promise that such a key is held and then paid.
That caller would have every payment aborted.

**That is so only in format 2.** `gateway::clocks::a_key_that_is_first_sent_after_every_clock_has_stepped_back…` was marked: its key is 50 s ahead, and was still `pending` after 10 s. It passes unchanged in format 3.
