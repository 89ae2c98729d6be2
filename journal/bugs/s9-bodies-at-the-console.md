# S9. A stranger held gigabytes of a console's memory

**Status.** Fixed.

**How it showed.** A stranger sent all but the last byte of a body on 2,000 connections. After 70 s all were open, and the console had grown from 17
to 727 MiB.

**Cause.** Two routes read the whole body before they looked at the token, and with no timeout.

**Fix.** One extractor, [`Spending`](../../crates/console/src/guard.rs), checks the token first, and then gives the body 30 s. The same attack now leaves
no connection open, and the console at 20 MiB.

**Test.** `test_a_stranger_is_refused_before_its_body_is_read`, in [the console's tests](../../crates/console/tests/test_console.py), times out without
the fix. No test waits out the 30 s.

**Cost.** None.
