# A restarted replica votes again once a fresh nonce of its own is in a final block

**Topic.** The log, and recovery.

**Decision.** On every start a replica assumes that it may have forgotten votes. It asks its peers to put a fresh random number
in a block, and votes only in the views after that block. So a wiped or rolled-back disk cannot make it vote twice in one view.

**Status.** In force, but for [a shard that cannot finalize it](rejoining-among-liars.md). The nonce stands. The rule for a shard that cannot finalize the nonce
[was replaced](rejoining-among-liars.md).

**Key numbers.** Rejoining costs one block of delay. Without the rule, a wiped replica voted again within a second.

**Words.** *Engine*: the consensus library, commonware's Simplex.

## The problem

A disk that was rolled back looks like a good one, and the engine does not guard
against it: in the trials before the first commit, a wiped replica voted again within a second. A
second vote in one view makes it a third faulty replica, where a shard tolerates two.

## Options

1. Ask five other replicas for their highest certified view, and have the signer refuse through that
   view plus two. This was the starting sketch. It needs an argument about stragglers and inflated
   views. Reading the engine's voter showed a worse problem: when the signer refuses a nullify, the
   engine still marks it as sent, and treats the next try as a *retry*, which it does not journal. A
   signer that later relents therefore sends a vote that no disk has.
2. Let the engine sign, and hold its votes back at the link. Its own votes then leak in the
   certificates that it assembles.
3. Do not start the engine at all. Follow the shard by fetching blocks, ask peers to put a fresh nonce
   in one, and start the engine with that block's finalization as its floor.

**Chosen: 3**, without building the others. The safety argument is three lines
(`replica/src/sync/rejoin.rs`), takes no peer's word for anything, and uses the engine only in its
ordinary way. It costs one block of delay, and after a lost log also the saving of a snapshot (`bbeae23`). It would need another look if leaders were ever pipelined,
since a replica could then have voted ahead of the view that it was in.

A shard that needs the replica cannot finalize its nonce. The first rule for that case let two liars halt
a shard.
