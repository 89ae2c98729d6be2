# H22: a power cut during a long write kept a gateway from ever starting again

**How it showed.** One sector in the middle of the journal's last write was set to zeros, as a power cut can leave it. The gateway ended at each start with `ChecksumMismatch`.

**Cause.** `fjall` leaves out a last write that lacks its end. One that has its end and lacks its middle it takes for damage. It takes a request of over 512 bytes, such as a payroll.

**Fix.** After that error the gateway [spoils the end](../crates/gateway/src/journal.rs) of the last write, and tries once more. Nobody was answered for a write that was not synced. If the fault lies earlier,
the journal is put back as it was, and the gateway still refuses to start.

**Test.** `crashes::a_gateway_starts_with_what_it_had_accepted_although_its_last_write_is_torn`.

**What the first fix missed.** One flipped bit in the last write looked like a tear, so the gateway started without a request that had had a 202, where it had refused before. And `fjall` has always ended its journal
silently at a sector that it cannot parse, with every later 202. Nobody then knew to repeat them. The store now counts its writes, and the gateway [notes that count](../crates/gateway/src/answered.rs) in
another file before each 202. A store that has fewer is refused, with what to do. `crashes::a_gateway_does_not_start_as_if…` failed before. The first test now also takes back the count, as a true tear leaves it.

**What is left.** A damaged request is not recovered, since there is one copy. The count is not synced, so damage to the last 202s before a power cut can still go unnoticed.

**Cost.** Each 202 takes one more entry in the journal and one write of 16 bytes, with no sync. That was not timed. A gateway with such damage stays down until its operator moves the store away.
