# L33: a webhook that was removed and set again skipped entries

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A webhook had delivered five entries, and was put back with `--after-entry 2`. While its receiver was down it was removed, and later set again.
It delivered only entry 6. One that had been set with `--after-entry 5` posted entries 1 to 5 after the same steps.

**Cause.** A cursor's file counts only beside the start that the operator gave, and that start was in `webhook.toml`. `remove` deleted the file, and `set` took the default start.
That revived a cursor which had been overruled, or overruled the present one. `set` did the same when it could not parse the file.

**Fix.** `remove` renames the file to `webhook.removed`, and `set` takes the starts from there. If the settings are damaged, or gone although a cursor exists, `set` does not guess, and asks for both cursors.

We thought of a flag `removed` inside `webhook.toml`. A gateway of 0.2.0 would report that file as an error, and raise its alert. A rename also works on a full disk.

**Test.** `test_a_webhook_that_is_removed_and_set_again_keeps_its_place`, in `clients/python/tests/test_webhooks.py`.

**Cost.** The URL stays in the gateway's folder after `remove`, as the secret does. A webhook that 0.2.0 removed needs `--after-entry` and `--after-notice` once.

An independent test, by a language model, read the change and ran the first case again. It found nothing.
