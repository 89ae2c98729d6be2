# W18: six small ones

**Status.** Fixed.

Each section has how one showed, its cause, its fix and its test. They cost one more line on standard error, and an exit code of 3 for lost output. Speed was not measured.

## Overwritten receipts

Every line of a payroll whose lines ended in a bare carriage return was line 1, so `--receipts` wrote each over the last. That now ends a line as a line feed does.

Test: `reruns::each_line_of_a_file_with_carriage_returns_has_its_own_receipt`.

## A payroll after the first pruning

Without `--key` a payroll reads from its cooperative's first entry, so it exited 3 and advised `status`. It still cannot tell what was paid in the pruned years,
and now says so, and that a new payroll needs a `--key`.

Test: `archive::after_pruning::a_new_payroll_is_paid_or_told_what_it_needs`.

## Lost output with exit 0

`statement > FILE` and `key > FILE` exited 0 on a full disk, because every error of the write was ignored. Now any command whose answer cannot be written says so
on standard error, and exits 3 in place of 0. `transfer`, `account` and `retry` keep their exit code and repeat the answer on standard error, since
a failure there could have a payment made again. A reader that closes its pipe, as `head` does, is still ignored.

Test: `lifetime::an_answer_that_cannot_be_written_is_no_success_unless_it_is_of_a_payment`.

## A payment on SIGHUP with no id

A `transfer` without `--key` that lost its terminal paid, and never printed its id. It now prints `Sending ID` on standard error before it sends, and so does
`account`. Catching the signal would not have helped, because the terminal is gone by then. The cost is that line, also with `--json`.

Test: `lifetime::a_payment_that_is_hung_up_on_has_printed_its_id`.

## `dev --archive` killed while it creates

The store was chosen after the folder counted as finished, so after a kill between the two the same command was refused for ever. Choosing it is now the
last step of the creation. The next creation also removes a half-written copy of a bucket's file, which would have made the folder "not empty".

Tests: `lifetime::a_network_has_its_store_as_soon_as_it_counts_as_created` and `a_creation_that_was_cut_short_is_begun_again`.

## A panic

`statement 0:1 --limit 18446744073709551615` added one to its limit. The sum now saturates.

Test: `reruns::a_statement_with_the_greatest_limit_does_not_panic`.
