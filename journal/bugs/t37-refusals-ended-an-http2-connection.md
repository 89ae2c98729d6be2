# T37: after 1,800 refusals, an HTTP/2 connection was ended with paid transfers unanswered

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** One connection carried transfers, and calls with undated keys. After about 1,800 of those the gateway ended it with `too_many_data_frames`, and 50 sound transfers got no answer.

**Cause.** A call that is refused by its head left its body unread, so its stream was reset. `h2` charges a short frame for such a stream to the connection, and never gives that back.

**Fix.** A token holder's body is read to its end whenever it is dropped, for up to 64 KiB and 10 s. That covers every refusal, the 429s for overload too. Reading the body before refusing would have delayed those.

**Test.** `bodies_that_come_after_their_refusals_do_not_end_the_connection`.

**Cost.** One short task for each such refusal.

An independent test, by a language model, read the change and ran the first case again. It found nothing.
