# H78. One cooperative's new key blinded a console that had several

**Status.** Fixed.

**Found by** an independent test, by a language model. A console had the auditor's key and some cooperatives'. One of those replaced its key in another folder. From then on the console called every shard stalled, and finished no audit. One that started later from such a folder did the same. See [the script](../scripts/operator/one-rekey-blinds-a-console.sh). The first guess, that it took a new auditor's key as well, was wrong.

**Cause.** One false grant closes a link, and rekeys are told only on a link. So the console could not even learn which key to leave out.

**Fix.** A console that nobody answers, or whose audit fails, follows the network, which dials with one key alone. Links are then opened without the keys that have been replaced. Once the folder has the new one, they are closed and opened with it.

To start the program again would have been less code. But a rekey in the console's own folder is in the manifest a moment before its key is in place, so that cooperative would have been left out for good.

**Test.** `operating::a_console_goes_on_without_a_key_that_was_replaced_elsewhere_and_takes_up_the_new_one`.

**Cost.** A console that is watched during an outage also asks for amendments.

An independent test, by a language model, replaced one key of a gateway of three elsewhere, restarted every replica, and then gave it the new key. Another cooperative paid throughout. The first got only 503 and 202, and its waiting transfers committed once it had the key.
