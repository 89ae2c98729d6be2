# W13: a CSV statement that was cut short looked whole over HTTP/1.0

**How it showed.** Every replica was killed during a download in HTTP/1.0. The file ended cleanly, at the end of a line, after 2,000 of 50,000 entries.

**The cause.** The only sign of failure was a missing last chunk, and HTTP/1.0 has no chunks.

**The fix.** The CSV routes refuse HTTP/1.0. That also covers a gateway that is killed, which could send no sign at all. A proxy can still speak
HTTP/1.0 to its own caller, so a file that cannot be finished also ends in an unclosed quote that says so.

**The tests.** `gateway::entries::a_file_is_refused_over_http_1_0…` and `gateway::entries::a_file_that_cannot_be_finished…`.

**The cost.** A proxy that speaks HTTP/1.0 to the gateway, as nginx has long done by default, needs one more setting before it serves CSV.
