# S10. Each liar cost a console 200 MiB

**Status.** Fixed.

**How it showed.** Four liars claimed to hold back 3.3 million cooperatives each. The console took 766 MiB, and 2.6 s for one scrape.

**Cause.** Nothing bounded that list. The console kept it in every sample, and built three trees of it.

**Fix.** A client drops a status as soon as it is decoded, and shuns its sender, if any of its lists is longer than the manifest allows
([`Status::is_padded`](../../crates/protocol/src/wire.rs)). With the same four liars the console now peaks at about 195 MiB, and a scrape takes 0.6 s on
two busy cores. Nothing of their lists is kept.

**Test.** `liars_tell_a_console_that_they_hold_back_millions_of_cooperatives`, in [`denial.rs`](../../crates/lab/tests/denial.rs).

**Cost.** None. A liar can still make a client read and decode a frame of 16 MiB, as [SECURITY.md](../../SECURITY.md#known-limits) says.
