# T17: a starved gateway refused late

**Status.** Open, though it is better. A late refusal was never sent, so nothing here paid twice.

**How it showed.** Eight gateways took 500 calls a second each, and shared one core with 80 busy loops for 14 s. Over 3,000 refusals took more than 10 s, and up to 16 s.

**The cause.** The late calls waited in the kernel's queue of connections, where the line could not see them. The thread that made payments also accepted connections, 32 in a
round, and each slow answer made the caller open another.

**What was done.** The [door](s4-strangers-at-a-gateway.md) accepts connections without waiting for any other thread, and refuses a spender's call by itself, before the body is
parsed. The connection stays open there, so the caller's next call needs no new one. Each cell has the longest wait of one run, in seconds, in a development build. Other work
shared the crowded core, so the gateways had less than the loops alone would leave them.

| The door refuses | 80 loops | 120 | 160 | 240 |
|---|---|---|---|---|
| When no thread has taken the connection in 500 ms | 4.3, 4.4, 11.4, 13.2 | | | |
| Also at once, while the line is behind, as now | 3.1, 4.9, 2.9 | 13.0 | 13.7, 12.1 | 14.0 |

**Where the promise breaks.** With 80 loops each thread has about 1% of a core, which is 20 µs for each call. With 120 it has about 14 µs, and the door falls behind. Calls that have
aged in the kernel may then be accepted too, and those are late as well.

**The test.** `starved::a_gateway_that_is_starved…` has 80 loops. It passed one run of six while the machine had
about six other runnable threads for each core, and took up to 17 s. So it keeps its mark.

**A later attempt.** The guess was that formatting each refusal holds the door up. So a trial build answered with a copy of one ready-made response. The marked test ran three times with each variant, in turns,
on three cores of a machine that had three to five runnable threads for each core. Each cell has the late calls of 80,000, and the longest wait.

| Variant | First run | Second | Third |
|---|---|---|---|
| As it is | 1,839; 12.4 s | 0; 7.3 s | 399; 14.4 s |
| A ready-made refusal | 1,833; 14.6 s | 722; 14.4 s | 130; 13.4 s |
| A lookup before each refusal, for [T6](t6-a-429-for-a-decided-key.md) | 12,276; 16.4 s | 10,512; 16.4 s | 13,151; 16.2 s |

The ready-made refusal gained nothing that shows above the noise, so it was dropped. The door was not profiled.

**The alert.** `GatewayShortOfCpu` fires at the first refusal for want of CPU, which comes when a call has waited 250 ms.

**The cost.** While a gateway is behind, every call on a new connection gets a 429. That includes a signature and a lookup, which needed no turn before. [Repeats](t6-a-429-for-a-decided-key.md) are spared.
