# W54: a webhook posted a credit that the gateway knew to be undone

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A receiver was down while a credit committed and was undone. When it came back, it was sent that credit.

**Cause.** A message was repeated for ever, and resumes were looked for only between messages. Nothing ever said what was undone.

**Fix.** A resume [ends the delivery](../decisions/nothing-outlives-a-resume.md) before its next step. The gateway then posts `entry.undone` and `notice.undone`, even if its own cursor was kept, since the receiver may have had more than that shows.

**Test.** `work_that_is_under_way_takes_no_further_step`, and the test of a resume in `test_webhooks.py`.

**Cost.** Two more types of event.
