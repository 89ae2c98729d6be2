# T44: a caller that read slowly but steadily was cut off

**Status.** Fixed.

**Found by** an independent test of [S20's fix](s20-unread-answers-filled-a-gateway.md), by a language model. No release had it.

**How it showed.** Callers that read a list of 5.6 MB at 4 and at 8 KiB a second lost their connections. The stated limit is 16 KiB a minute.

**Cause.** Linux took megabytes into the socket's buffer, and wakes a writer only when much of that is gone. So one write waited for minutes. The fix's test had a pipe of 1 KiB in place of a socket.

**Fix.** `TCP_NOTSENT_LOWAT` keeps the kernel to 64 KiB unsent. Both callers then got everything. A small send buffer would also have limited what is in flight on a long link.

**Test.** `the_kernel_holds_too_little_of_an_answer_to_hide_a_slow_callers_progress`.

**Cost.** A long answer takes more wake-ups, which were not measured. The caller's own buffer still hides some of its progress.
