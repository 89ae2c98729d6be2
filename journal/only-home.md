# A gateway talks only to its home

A gateway makes the nearest replica of its home its *relay*. The relay subscribes to one replica of every other shard, in
its own site, and passes their proofs on. 400 gateways then hold 2,800 connections where they held 112,000, and
wait no longer. [The protocol](../docs/protocol.md#relayed-proofs) has the rules.
