# A test may not fail by chance

**Topic.** Testing and measuring

**Status.** In force

**Problem.** A run of `./test.sh` failed three times in four on code that had just passed it. An independent test, by a language model, repeated the suites and found five causes.

| Cause | How often | Now |
|---|---|---|
| [A replica with a fast date deleted another test's marker](../bugs/l70-a-date-swept-the-markers.md) | 7 of 51 | The product's fault, and fixed. The test is unchanged. |
| Two threads of a Python test each made "the same" key, since `functools.cache` may call its function twice. Both keys rightly paid, which looked like a double payment | 22 of 197 | `key_of` uses `setdefault`. |
| A burst at a far gateway demands a speed, and ran beside other networks | 2 of 5 on crowded cores, and 0 of 4 on quiet ones | It runs last, with the machine to itself. Its assertions are unchanged. |
| The Java client's test downloaded Maven's plugins | Whenever the registry failed | `clients/generated/install` builds an empty client first, and the test runs offline. |
| Property tests drew a new seed at each run | Not seen | `.cargo/config.toml` fixes the seed, and `./test.sh --long` prints and uses a fresh one. |

We then added a sixth ourselves. The recorded network of format 3 has an added shard whose folders were made as for a deployment, so their markers last a week. Its test passed once on each machine, and always in a `/dev/shm` of its own. Only a second `./test.sh` showed that. The test now makes them folders of `dev`.

Retrying a failed test was never an option. The first cause was a loss of data, and only the failure showed it.
