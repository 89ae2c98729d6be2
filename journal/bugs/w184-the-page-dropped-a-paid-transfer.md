# W184. The console dropped an unsettled transfer without showing its outcome

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A user followed a transfer during an outage, and cleared the field. When the shard came back, the transfer's notice vanished, and nothing said that it had paid.

**Cause.** The answer settled the browser's record, although the panel that would have shown it had gone.

**Fix.** An answer settles the record only while its panel is on the page. Otherwise the notice stays, and finds the outcome by itself.

**Test.** `test_a_transfer_keeps_its_notice_if_its_path_was_cleared_before_it_came` failed before.

**Cost.** None.
