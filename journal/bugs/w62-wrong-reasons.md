# W62: a late acceptance was `unsigned`, and a stalled shard was bad input

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** An acceptance with a key of 65 s was aborted as `unsigned`, with advice to collect signatures. With the shard paused, `reservation accept`, `reject` and `return` exited 2, and `return --timeout 60` gave up after 8 s.

**Cause.** The gateway took any debit of another cooperative for a co-payer's, and Python believed it. The commands passed every error of their search on as bad input.

**Fix.** An answer to a reservation has no co-payer, and Python checks that by itself. The three commands share [one function](../../crates/cli/src/bin/tallyport/searching.rs), which asks again until `--timeout` and then exits 3.

**Test.** `an_own_reservation_keeps_its_id_from_another_payer_and_a_late_answer_is_expired`, `a_command_whose_search_is_stalled_or_interrupted_exits_3_and_leaves_no_earlier_receipt`, and Python's `test_a_late_answer_is_expired_whatever_its_gateway_calls_it`.

**Cost.** None.
