# H22: a power cut during a long write kept a gateway from ever starting again

**How it showed.** One sector in the middle of the journal's last write was set to zeros, as a power cut can leave it. The gateway ended at each start with `ChecksumMismatch`.

**Cause.** `fjall` leaves out a last write that lacks its end. One that has its end and lacks its middle it takes for damage. It takes a request of over 512 bytes, such as a payroll.

**Fix.** After that error the gateway [spoils the end](../crates/gateway/src/journal.rs) of the last write, and tries once more. Nobody was answered for a write that was not synced. If the fault lies earlier,
the journal is put back as it was, and the gateway still refuses to start.

**Test.** `crashes::a_gateway_starts_with_what_it_had_accepted_although_its_last_write_is_torn`.

**Cost.** Later damage to the very last write now looks like a tear, as it does in a replica's log.
