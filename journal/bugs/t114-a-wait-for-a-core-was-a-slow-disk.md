# T114: a wait for a core was taken for a slow disk

**Status.** Fixed.

**Found by** a study of busy machines, by a language model, which read the code.

**Cause.** A write of the log was timed by the wall clock. A thread that waited 10 ms for a core after its sync distrusted the disk, and handed later writes to another thread. Each then cost two more wake-ups, just when cores were short.

**Fix.** `stalls.rs` leaves out the thread's waits for a core. It cannot see those of the kernel's own threads.

**Test.** `stalls::tests::a_wait_for_a_core_is_not_held_against_the_disk_but_a_sleep_is`.

**Cost.** One read of `/proc/thread-self/schedstat` for each sync. The gain was not measured by itself.
