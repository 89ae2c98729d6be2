# H34: only one of a name's addresses was served, or tried

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** Machines whose names had IPv4 and IPv6 addresses listened on IPv6 alone, so a cooperative without IPv6 could not pay. And where a firewall dropped the first address, no dial reached the second.

**Cause.** A listener stopped at the first address that it could bind, as did the metrics port and the supervisor's check. A dial waited for each address to fail, and the first used up its 3 s.

**Fix.** One [`Port`](../../crates/net/src/tcp/port.rs) binds every address of the name that is this machine's, for all three. A dial tries the next address beside the earlier ones after 100 ms, as in RFC 8305.

**Tests.** In `names`, these failed before: `a_replica_listens_on_every_address_of_its_name` and `a_silent_first_address_does_not_hide_the_second`.

**Cost.** A replica does not start if its port is taken on any of its name's local addresses.

**An independent test,** by a language model, gave each name a link-local address too. No replica started: [H49](h49-a-link-local-address.md).
