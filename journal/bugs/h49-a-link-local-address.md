# H49: a link-local address in its name stopped a replica from starting

**Status.** Fixed.

**Found** by an independent test, by a language model, of the fix of [H34](h34-one-address-of-a-name.md), which caused it. No release has it.

**How it showed.** Each machine's name had its IPv4 address and one in `fe80::/10`. `supervise` ended with "cannot listen: Invalid argument". Release 0.2.0 ran.

**Cause.** A replica now binds all of its name's addresses, and skips those that are not the machine's. A link-local address with no interface fails with another error.

**Fix.** It is skipped too.

**Test.** `an_address_that_cannot_be_bound_does_not_stop_a_replica_that_has_another` failed before.

**Cost.** None.
