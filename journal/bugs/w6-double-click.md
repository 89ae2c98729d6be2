# W6. A double click on the console's Send paid twice

**Status.** Fixed.

**How it showed.** Two clicks 100 to 300 ms apart paid twice, and the page showed one "Committed". It took no fault.

**Cause.** The form was shut only until the outcome, which can come in 10 ms. It then opened with the same payment in it, and the second click signed
a new id.

**Fix.** The page empties a form that has paid, or may have, before it opens it: on a commit, and on "Follow it later". Sending an empty form does
nothing, so the second click leaves the first one's outcome on the page. An aborted form keeps its text, so that it can be corrected.

**Test.** `test_a_second_click_on_a_form_that_has_paid_pays_nothing`, in [the console's tests](../../crates/console/tests/test_console.py), in a real
browser. Without the fix both of its cases pay twice. Real double clicks, 0 to 300 ms apart, now pay once.

**Cost.** Whoever means to pay the same again must type it again.
