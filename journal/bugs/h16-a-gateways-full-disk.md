# H16: a full disk ended a gateway

**Status.** Fixed.

**How it showed.** On a full disk a gateway said that it was ready. Its first 202 then ended the process, with every call under way.

**The cause.** A failed write stopped the request store for good, and the gateway ended with it. Readiness compared only the store's size with
`--max-disk-gib`, and never looked at the disk. A failed write also ended the caching of entries until the next start.

**The fix.** Each store is in a [slot](../../crates/gateway/src/store.rs), which may be empty. A call that needs a store which has failed gets a 503, and all
others go on. Every second the gateway looks at the free space, fails `/readyz` with the reason, and opens the request store afresh if there is room.
It then takes up what that store has, as at a start. The cache of entries is opened again in the same way. A gateway that starts on a full disk
starts with empty slots, and does not rewrite a `url` file that is right.

**The tests.** `mounts::a_gateway_whose_disk_is_full…` showed the bug. `mounts::a_gateway_starts_on_a_full_disk…` fills and frees the disk twice,
with a kill while it is full, and finds every request that had a 202.

**The cost.** One `statvfs` a second. A gateway that starts on a full disk does not pursue its filed requests until there is room, unless they are repeated.

**What the first fix missed.** A start went on without the stores only if `statvfs` showed no room, which it does not for a quota. So a gateway that was over its quota did not start.
Now a refused write is enough, and no failure to write the cache of entries prevents a start. `crashes::a_gateway_starts_over_its_quota…` shows it.
