# H88. A replica was not ready a minute after its disk had room again

**Status.** Open, with no marked test. **Found by** [the outside check](../outside-check/README.md).

**How it showed.** In `full-disks` with seed 42012, replica 2-1 was not ready a minute after the faults had ended. No other promise broke, and the longest wait was 1.8 s.

**Cause.** Unknown, since that run's logs were not kept. The same seed held on another machine, and seed 41012 held on `d3fbad05`. Neither clears it.
