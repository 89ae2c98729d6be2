# H33: with the first name server down, no connection was ever made

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** Names still resolved, in 5 s. `transfer --timeout 40` exited 3, a new gateway was not ready after 87 s, and `deploy probe` reached none of 14 replicas and did not mention names.

**Cause.** A dial had 3 s, lookup included. Each dial began a new lookup, and threw the late answer away.

**Fix.** In [the one resolver](../decisions/one-resolver.md) a lookup outlives its dial, and the next dial takes its answer. The last good answer serves while a later lookup is slow or fails. A failure names the host.

**Tests.** In `names`, these failed before: `a_name_that_takes_longer_than_a_dial_is_reached`, `a_probe_waits_for_a_slow_name` and `a_name_keeps_its_last_good_address_and_follows_a_new_one`.

**Cost.** A changed address is used up to a second later. `deploy probe` takes as long as its slowest name.
