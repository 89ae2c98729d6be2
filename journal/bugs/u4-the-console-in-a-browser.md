# U4. The console, tried in a browser

**Status.** Fixed.

| Fault | Fix | What lost |
|---|---|---|
| Each refresh replaced the replicas' table, which trapped the Tab key at 420 px and lost scrolling and selection. | Every live panel is drawn by `redraw`, which changes only the nodes that differ. | Saving and restoring the focus and the scrolling does not keep a selection, and each panel would need it. A library would be the page's first, for 15 lines. |
| "Follow it later" and a reload kept no id. | A signed transfer is in `localStorage` from before it is sent until its outcome is certified. | `sessionStorage` goes with the tab. The id alone cannot settle a transfer that never arrived: a lookup had no answer for one 65 s old, while sending it again got `expired` in 22 ms. The console itself keeps no state but its tokens. |
| It said "serving" for 3 to 5 s with three replicas down. | With fewer than five voting, a shard "may be stalled". That showed 0.3 s after the third kill. | Calling it stalled is false when only the console is cut off from three. So `tallyport_shard_serving` still goes by the pulse alone. |
| An old balance or "Committed" stayed beside a new answer. | Editing a form clears its answer. Sending clears the path, and reads the balance again. | |
| "Not run yet" stood beside a green tick. | A tick shows only while its panel holds a certified answer. | Auditing at each start downloads every account, unasked. |
| An abort named no account. | It does, as the gateway's does. | |

**Found on the way.** Once tabs share the unsettled transfers, one tab can settle another's, whose form would then open with the payment still typed in it. So a form is
emptied as soon as its outcome is unknown. And a control that is disabled drops the keyboard's focus, so sending moves the focus to the answer.

**Cost.** The accounts and amounts of an unsettled transfer stay in the browser's profile until it is settled, or the token is forgotten.

**Tests.** [`test_page.py`](../../crates/console/tests/test_page.py) runs at 420 px on one network. All 11 of its cases failed before the fix, as did the checks of an
abort's account and of three replicas down in `test_console.py`.

## An independent review

A language model that had not written the page tried it again. "Forget token" left an unsettled transfer's accounts, amounts and signed request in the browser.
It now strips every record to its cooperative and id. Such a transfer cannot be sent again, and a lookup may find nothing, so it can be dismissed once it is put off.

Deleting the records would lose the id, which is the fault that they mend. Encrypting them under the token would keep "Send it again", and cover a closed tab too.
But a new token would make them unreadable, and every reading of a record would have to wait for the browser's cryptography.

At 420 px these held: the Tab key through every control across refreshes, Enter twice, a reference of 140 letters, and `1,250`, `12,50` and `1.250`, which are refused.
