# T24: keys of a wrong date waited for that date

**How it showed.** In the outside check's scenario `shared-date`, every clock is 80 s ahead for 15 s, and is then put right. Keys that were made meanwhile then lie in the future.

- A repeat of a key that had already committed got a 202, `pending`, at the other gateway for up to 47 s, on seeds 62 and 63. **This is fixed.**
- On seed 62, 63 transfers that were still open when the clocks stepped back waited for up to 42 s. **This is open.**

**The cause.** Home admits no id that is dated over `id_lead_ms`, or 10 s, ahead. So a gateway holds such a request until its date is near, and it asked the ledger nothing meanwhile.
It looked up only a key that was over 60 s ahead, before refusing it.

**The fix.** A gateway looks an id up for as long as it holds the request. By reading, the client and the command do not have the mistake. They hold no request for its date, and home answers a used id
whatever its date. The command looks a key up before it refuses it as too early.

**The test.** `gateway::clocks::a_key_that_paid_while_every_clock_was_ahead…` got the 202 without the fix. With the fix, `shared-date` kept every promise in one run on each of the two seeds, and no wait was over 2.2 s.
The second wait did not show in those runs, but nothing has cured it.

**The cost.** A held request now has a lookup, which asks up to two replicas each second. A key that is less than 10 s ahead is not held, and costs nothing more.

**Left.** An open transfer is neither committed nor aborted until the shard's date is within 10 s of its key's time, so the wait is as long as the clocks' error. Nothing is lost, and the answer `pending` is true.
No fix was tried. A gateway cannot say "no" by itself: the signed request has left it, and can commit when its date comes. Home would have to decide an id that is dated ahead, or its withdrawal,
which changes the ledger's rule of admission and the bound on the ids that it remembers. `gateway::clocks::a_transfer_that_is_open_when_every_clock_steps_back…` is marked.
