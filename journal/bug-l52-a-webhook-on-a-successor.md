# L52. A copied webhook skipped a successor's first entries

**Found by** an independent test, by a language model, from [another's lead](leads-about-operating.md). A webhook was set with `--after-entry 3`, and its files were copied to a successor network.
Of entries 1 to 5 there, the receiver got 4 and 5, and the gateway ended with no lag and no error: 2 of 2 runs of [the script](scripts/leads/copied-webhook-skips-entries.sh).

**Cause.** A saved cursor names its network. The operator's order in `webhook.toml`, which a foreign cursor falls back to, does not.

**Fix.** An order already has the time at which it was given. One from before the network's opening does not count, so delivery begins with the first event.
Adding the network's id would be exact, but 0.2.0 refuses a file with an unknown field, and its own files would lack it.

**Test.** `openings::a_webhook_that_is_copied_from_an_earlier_network_begins_with_the_first_entry`.

**Cost.** An order given just after the opening by a slow clock is passed over, so the first events come although they were not wanted.
A network with generated balances has no opening, and still obeys an order that is copied to it.
