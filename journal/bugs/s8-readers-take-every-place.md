# S8: a read token took all of a gateway's connections

**Status.** Fixed.

**How it showed.** A read token opened a feed in every place. No payment was then answered in 20 s, and the attack needed no further traffic.

**The cause.** Any token kept a connection's place for ever, and nothing bounded how many one token had.

**The fix.** [Readers may have half of the places](../../crates/gateway/src/places.rs), and a further one gets a 429. Strangers lose theirs beyond a quarter, so a quarter is always
left for the spending token. A connection counts for whoever made its *latest* call, since a proxy puts anybody's calls on the connections that it has.

**The tests.** `access::a_read_token_that_opens_a_feed…` showed the bug. `access::feeds_on_connections_that_have_shown_the_spending_token…` plays the proxy.

**The cost.** A gateway serves 8,192 readers at once, and not 16,384. Each call's token is hashed twice.

**What the first fix missed.** A read token could also take all of the client's 65,536 places for lookups. The lookup of an unused id went on for 15 s after its 404, and asked the replicas
again each second. With 500 readers the places were gone within 12 s, and every further lookup failed. Such a lookup now ends when its caller is answered or leaves, and the same
readers got 74,997 answers with no failure. `unused::nobody_is_asked_about_an_id…` shows it.
