# S20: answers that a reader left unread filled a gateway's memory

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A holder of the read token asked 90 times for a list of 100,000 accounts, on one HTTP/2 connection, and read nothing. The gateway grew from 84 MB to 627 MB, and still had every answer after 125 s.

**Cause.** Every limit counted calls. A report gave its turn back before its answer was written, and an unread answer counted as activity.

**Fix.** `gateway/src/server/unsent.rs` lies between all routes and both versions of HTTP. It charges each answer to its token's holders, 128 MiB each, and hands it over in slices of 16 KiB.
A connection on which one slice, or one write, has waited for a minute is wound down and then closed.

| Option | Against |
|---|---|
| Keep the report's turn until its answer is written | Four silent readers stop all reports, and other routes stay unbounded. |
| Only refuse new calls while the backlog is full | Thousands of calls can be taken before the first has an answer. |
| Drop any answer that does not fit | A 429 to a `POST` says that nothing was sent. So only a `GET`'s is dropped. |
| A timer in the body | hyper does not poll a body whose stream has no room, so the timer would never be looked at. |

`h2` also logged a warning for each connection that it ended for resets, and for each unasked answer to a ping, with no limit. The default log now leaves its warnings out.

**Tests.** `unread_answers_have_a_bound_in_bytes_that_holds_up_no_payment`, `a_full_backlog_drops_only_long_answers_to_questions`, and in simulated time `a_slow_caller_gets_all_of_an_answer_and_one_that_stops_reading_is_cut_off`.

**Cost.** A reader of the feed that stops for 90 s, with its buffers full, must connect again. Each answer takes up to three more small allocations, which were not measured.

An independent test, by a language model, read a long answer over HTTP/1.1 at 4, 8 and 32 KiB a second. The first two were cut off: [T44](t44-a-steady-reader-was-cut-off.md).
