# L25: a gateway was no witness for what only its feed had served

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A gateway served a credit in its feed, and restarted with its disk. Three replicas came back with old disks, and went on without that block although the gateway reached them.

**Cause.** The header was written only as a response's head left. Later events of the feed, and webhooks, never wrote it.

**Fix.** Every answer of the client waits for its [keeper](../decisions/no-answer-before-its-header.md), so no route can forget.

**Test.** `gateway::keeping::an_entry_leaves_in_the_feed_only_once_its_header_is_on_file`, and `keeping` among the client's tests.

**Cost.** An event waits for up to two syncs.
