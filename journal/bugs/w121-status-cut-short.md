# W121: `status` called a shard stalled that it had no time for

**Status.** Fixed. **Found by** a language model that read the code while it fixed [T38](t38-timeouts-were-overrun.md).

**How it showed.** On a healthy network, `status --timeout 0.2` exited 1 with "stalled, though they say that they vote". With `--timeout 0.005` it said "Down".
With the first of two name servers silent it said "Down" too, with `--timeout 3` and with none. It was suspected of overrunning its timeout there, but it ended after 3.03 s.

**Cause.** A pulse or a survey that the deadline had cut short counted as one that had failed. And a replica's 2 s to answer began before its name had resolved, which took 5 s.

**Fix.** A shard whose pulse is cut short is unknown, unless a whole survey shows that it cannot serve. The command exits 3 if nothing else is wrong, and `serving` is then null.
It first waits for the names of a quorum of each shard, and for up to half of its time for the other names.

**Tests.** `status_says_nothing_against_a_shard_that_it_had_no_time_for`, and [a script](../scripts/names/status-with-a-slow-name.sh) for the name server.

**Cost.** A name that gets no answer delays `status` by up to 7.5 s, or by 15 s if most names get none. With a timeout under 5 s, a shard that is really stalled can be called unknown.
