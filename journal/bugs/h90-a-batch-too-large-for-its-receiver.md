# H90. A large batch blocked a webhook for good

**Status.** Fixed.

**Found by** an independent test, by a language model. The documents advise `--batch 1000`, and Express takes 100 kB by default. Such a receiver refused one batch of 176 kB nine times in 30 s, and got none of 403 entries.
The gateway never skips, and repeated the same message for ever.

| Option | Verdict |
|---|---|
| A bound of 20 kB, as Standard Webhooks advises, or of 100 kB | That is 40 or 200 events, and one message is under way at a time. Receivers that take 1,000 today would get a fifth of their rate or less, and a lower limit would still block. |
| A flag for the size | The operator would first have to notice the halt. |
| Halve after a 413 only | A server may hang up on a large body, answer 400, or need over 15 s for it. |
| **A bound of 1,000,000 bytes, and halving after a 413 or after three failures of any kind** | Chosen. The bound is under nginx's default. |

A 413 states a limit, so the lower size is kept. Any other failure may be an outage, so the size grows back by an eighth with each success: from one event to 1,000 in about 60 messages.
Doubling would make every second batch fail three times at a receiver that hangs up. Receivers were already told that batches may be cut differently, and to go by the ids inside them.

**Tests.** `test_a_batch_is_cut_down_until_the_receiver_takes_it`, with a 413 and with a hang-up, and `test_no_batch_has_over_a_million_bytes`.
