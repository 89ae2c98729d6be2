# Three studies of where 0.3.0 is slow

**Finding.** On one machine the system collapses for want of CPU before its tail matters, and blocks' fixed cost takes much of that CPU. Between sites most of the tail is the machines' own stalls.

**Status.** A record of independent studies, by a language model, of `61b9ab97`. Most figures are single runs on noisy hosts. A pair is p50/p99 in ms, at 40 shards and 50,000 transfers a second unless stated.

## Busy machines

| Case | Result |
|---|---|
| One cooperative sends a third of 100,000 a second, on 32 cores | 178/521 with 1.1 cores stolen. With 4.3 stolen, 17% fail. |
| The same on 22 cores | 37% fail. With blocks 150 ms apart from the start none does, at 271/594. The shards slow to about 140 ms by themselves, but too late: a transfer then costs 373 µs, against 171. |
| 400 gateways on the same 32 cores | p99 stays under 500 ms to about 20,000 a second, once warm. At 50,000, 2.5 to 17% fail. |
| A gateway | It costs 2.0 ms for each block and 72 µs for each transfer, so 400 need 13 cores for blocks alone. |
| A gateway with blocks 180 ms apart | 444 µs a transfer against 333, since from a beat of 150 ms its frames are no longer timed. |
| Colluders and restarts | 184/1,152, and 58/321 on ten shards with free cores. Replicas take four more cores, of which 2.5 are in the `errands` threads. |
| Replicas lose three quarters of their CPU for good, with repeats in the load | The longest waits were 62 and 77 s, where [T1](../bugs/t1-the-slump.md) has 31. |

## Separate machines

In four sites 20 ms apart, through 400 gateways, healthy runs took 133/402 and 128/344. Cutting a site off refused 129 transfers. The end of a one-way cut refused 1,976, probably by T80. Every commit survived two power cuts of all replicas' machines.
One run showed waits of 37 s that were the callers' own, since they shared the gateways' machines.

## The tail between sites

With the machines' measured stalls, an ideal run takes 98/258, and 123/380 with a site out. The product took 134/394 and 201/652. Four prototypes together gained 6 to 18% of p99, for 20 to 37% more packets. Seven sites gained more than any code: 150/446 with one out.
Handing leftover inputs on after every view, making no early proposals, and a short wait for a missing block gained nothing.
