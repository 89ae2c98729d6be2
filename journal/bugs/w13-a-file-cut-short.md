# W13: a CSV statement that was cut short looked whole over HTTP/1.0

**Status.** Fixed.

**How it showed.** Every replica was killed during a download in HTTP/1.0. The file ended cleanly, at the end of a line, after 2,000 of 50,000 entries.

**The cause.** The only sign of failure was a missing last chunk, and HTTP/1.0 has no chunks.

**The first fix, and what it missed.** The CSV routes refused HTTP/1.0, and a file that could not be finished ended in an unclosed quote that says so.
But a gateway that is killed writes no such line, and it cannot see what a proxy speaks to its own caller. Behind nginx 1.22, a caller that spoke
HTTP/1.0 got 1,000 or 2,000 of 80,000 entries, and `curl` exited 0, in 6 of 6 downloads. So did one that spoke HTTP/1.1 to a second nginx in front, in 3 of 3.

**The fix.** The gateway reads the file once to measure it, and sends it with a `Content-Length`. Both readings end at the same cursor. HTTP/1.0 is
served again, and the unclosed quote stays. Through nginx, with either version on either side, `curl` then exited 18 for each of 20 files that were cut short.

**The tests.** `gateway::entries::a_file_says_its_length_first…` and `gateway::entries::a_file_that_cannot_be_finished…`.

**The cost.** Every entry is read twice, and no byte leaves until the first reading has ended. Six downloads at once, of 80,000 entries each, began
after 2.4 s on four cores, where five had begun after 0.1 s. A file of many millions of entries may outlast a proxy's patience, and must then be asked for in shorter periods.
