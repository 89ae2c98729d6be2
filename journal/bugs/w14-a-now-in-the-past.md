# W14: the feed "from now" began in the past

**Status.** Fixed.

**How it showed.** A new gateway that could reach only two replicas, both behind, said that its latest cursor was 0. Its feed from `start=now` then
brought three payments from before it had started.

**The cause.** Both routes used the follower's count, which begins as any one replica's answer.

**The fix.** `start=now` and `/v1/entries/progress` take the shard's pulse, and then ask for the count. Honouring `Tallyport-Seen` would not have
been enough, since a caller that starts from now has usually seen nothing.

**The test.** `gateway::entries::no_cursor_is_called_now…`.

**The cost.** Both wait for three blocks, and are a 503 while the shard is halted. The metric `tallyport_gateway_uncopied_entries` still answers at once.
