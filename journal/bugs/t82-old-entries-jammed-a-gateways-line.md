# T82: a read of old entries jammed a gateway's line, and stopped its payments

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A gateway paid 100 times a second over 10 Mbit/s. One reader asked for a statement of 100,000 entries, and got a 503. In the next 30 s, 371 of 3,000 payments were confirmed, after up to 26 s. A provider's new gateway and the auditor's `positions` failed likewise.

**Cause.** Each read asked one more replica for the same 300 kB every 250 ms, and a read that was slow stopped counting, so that more began.

**Fix.** A client's long reads share places, whose number follows what the line carries. A read's turns wait while its answer is arriving. The statement now comes in 28 s, and every payment is confirmed within 1.3 s. See [the decision](../decisions/a-window-for-long-answers.md).

**Cost.** A client begins with four places, and gains a third more with each quick answer. A liar that trickles delays a read by 500 ms, where a silent one delays it by 250 ms.

**Test.** `old_entries_that_are_arriving_are_asked_of_three_replicas_and_no_more`.
