# W71: a balance was stale after `iso20022 send` had confirmed a payment

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** One replica of seven was cut off. `iso20022 send` exited 0, and in 9 of 60 copies of that folder the next `balance` lacked the payment.

**Cause.** The command calls a gateway, and had no client. So it raised none of the folder's heights, and told the gateway none.

**Fix.** It sends the folder's height as `Tallyport-Seen`. Before it prints, a client of its own fetches the proof of each settled transaction, and a block as high as the gateway's.

Writing the gateway's header into the folder would have been shorter. But that is one uncertified number, of the payer's shard only.

**Test.** `the_example_prints_what_its_page_shows`, in `gateway/iso20022.rs` of the end-to-end tests.

**Cost.** The command connects to the network too. If only the gateway answers, it waits out its timeout, prints the message, and warns.
