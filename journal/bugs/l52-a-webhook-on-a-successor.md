# L52. A copied webhook skipped a successor's first entries

**Status.** Fixed.

**Found by** an independent test, by a language model, from [another's lead](../decisions/leads-about-operating.md). A webhook was set with `--after-entry 3`, and its files were copied to a successor network.
Of entries 1 to 5 there, the receiver got 4 and 5, and the gateway ended with no lag and no error: 2 of 2 runs of [the script](../scripts/leads/copied-webhook-skips-entries.sh).

**Cause.** A saved cursor names its network. The operator's order in `webhook.toml`, which a foreign cursor falls back to, does not.

**Fix.** An order already has the time at which it was given. A gateway without a cursor of its own passes it over if the stream is proved to have no event from before then. Delivery begins with the first.

| Other way | Why not |
|---|---|
| Compare with the network's opening | That was the first fix. A network with generated balances has no opening, and the test failed on one |
| Add the network's id | 0.2.0 refuses a file with an unknown field, and its own files would lack it |
| Compare with the event that the order names, not built | An order often names the latest, so a slightly slow clock would replay all history |

**Test.** `openings::a_webhook_that_is_copied_from_an_earlier_network_begins_with_the_first_entry`.

**Cost.** Until its first delivery, such a stream takes a pulse and a search by date at each start. An order that is given before the stream's first event, or just after it by a slow clock, is passed over. So events come that were not wanted.

An independent test, by a language model, read the additions to this fix and ran its script again. It found no fault, and tried no new case.
