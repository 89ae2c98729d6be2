# T94: a client refuses a transfer on narrow lines, with every quorum present

**Status.** Open, and not traced.

**How it shows.** In `tallyport-lab sim --ground narrow --seed 3`, one transfer is refused at 12.7 s, half a second after it was sent. It is unsent, so nothing is lost.
The seed passed before it was joined with [the client's new window](../decisions/each-wait-counts-where-it-is-caused.md) and some other changes, so that window is the first place to look.

**Test.** `nor_is_a_transfer_refused_on_them_while_there_are_quorums` is marked.
