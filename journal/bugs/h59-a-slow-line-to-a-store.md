# H59. Over a slow line, segments were never archived

**Status.** Fixed.

**Found by** an independent test, by a language model, from an earlier one's lead. A bucket was behind a line of 1 Mbit/s, with `timeout = "5m"`. One burst made 4.5 to 4.9 MB of segments. After four idle minutes, 3.5 and 3.9 MB still waited, in two runs of [the script](../scripts/operator/slow-store-never-gets-a-segment.sh). At 8 Mbit/s all was archived within 15 s.

**Cause.** Four segments of 1 MiB are sent at once, and the history gave each up after 20 s, whatever the bucket's `timeout` said. It then began them again.

**Fix.** A write to a bucket has only that bucket's timeout. Reads keep the 20 s, since clients wait for them, and so does a folder, which has no timeout.

**Test.** `impatient::a_write_to_a_bucket_has_that_buckets_timeout_and_a_read_has_not`.

**Cost.** By default a write to a silent bucket is given up after 30 s, and not 20. A line that cannot bring 4 MiB back in 20 s would fail the reading back. That was not tried.

An independent test, by a language model, only read the fix, and found nothing.
