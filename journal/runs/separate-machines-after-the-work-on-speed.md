# The main job on 37 machines, after the work on speed

**Finding.** Through 400 gateways, with a machine's power cut and a site's loss and return, no transfer failed in three runs, and p99 was 253 to 264 ms. 61b9ab97 had 299 to 591 ms, and failed 1,044 transfers once.
**Over lines capped at twice their load, both builds collapse** ([T119](../bugs/t119-a-return-over-narrow-lines.md)), so that is no regression.

**Status.** A record. *New* is `64d734cb`, with its default settings.

**The questions** and the method are [those of the earlier runs](callers-apart-and-narrow-lines.md), which were made before the new pacing, the gateways' rounds and the last fixes to catching up. Do those harm a network between sites? Do they end the collapse, and does 61b9ab97 have it?

The runs are in their order, and none is left out. Times are in ms. Both builds were optimized without LTO. The checker found no wrong answer in any.

| Build | Seed | Failed | p50 | p99 | Longest | Busy cores: replicas; gateways | Stolen: replicas; gateways |
|---|--:|--:|--:|--:|--:|---|---|
| New | 8201 | None | 118 | **255** | 772 | 42; 37 | 1.4; 0.6 |
| 61b9ab97 | 8201 | 1,044 | 117 | **591** | 2,441 | 40; 29 | 2.6; 4.7 |
| New | 8202 | None | 120 | **264** | 746 | 42; 38 | 3.3; 2.9 |
| 61b9ab97 | 8202 | None | 113 | **299** | 1,023 | 39; 28 | 2.9; 1.6 |
| New | 8203 | None | 119 | **253** | 732 | 40; 37 | 1.5; 0.9 |
| 61b9ab97 | 8203 | None | 113 | **314** | 1,233 | 40; 28 | 2.9; 0.8 |
| New, at 140 Mbit/s | 8204 | 26.0%, and 179,890 took over 10 s | 2,955 | Never | 38,011 | 44; 34 | 8.3; 4.2 |
| 61b9ab97, at 140 Mbit/s | 8204 | 36.4%, and 529,449 took over 10 s | 9,963 | Never | 52,189 | 41; 42 | 5.8; 6.9 |

- In 61b9ab97's bad run, the host of one gateways' machine took 2.9 of its 8 cores. The second pair is the fairest, and shows a gain of 12%.
- The hosts took 1 to 3% of the replicas' cores in the first six runs, where they took about 25% when 61b9ab97 had 780 ms. So nothing here shows how the new build fares on such hosts.
- **The cost:** p50 is up to 7 ms higher, and gateways' machines are 30% busier, as in the earlier runs. Most of that is not traced.
- Both collapses began in second 13, one second after the machine came back. No move was tried over capped lines with the new build.
- [Each second's figures and steal time](separate-machines-after-the-work-on-speed.txt) are kept.
