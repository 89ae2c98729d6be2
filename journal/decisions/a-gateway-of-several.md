# Cooperatives that share a gateway share only its door

**Topic.** Gateways and clients.

**Decision.** `gateway --as 1,2,3` runs a whole gateway for each cooperative, with its own threads, client and stores, behind one port. A call's token says whose it is.

**Status.** The door and the tokens are in force. The cooperatives of one shard now [share a thread and a client](a-providers-pool.md) too.

**Key numbers.** Each cooperative has an equal part of a quarter of all connections for its spenders alone. Sharing a process saves no CPU.

## The problem

A service provider runs the systems of many small cooperatives. It needed a process, a port and a certificate for each.

## Options

Only the chosen ones were built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Whose is a call? | Its token's. Routes and clients stay as they are. | A prefix of the path: every caller would change. A port for each: little would be gained over processes. |
| One client or many? | One for each. | One for all would check each certificate once. But it would have several homes, so it would dial every shard, and one cooperative's burst would fill everybody's serial thread. |
| How is CPU shared? | By the kernel, among each cooperative's own threads. | A queue for each on common threads: reading a flood's calls would still lengthen everybody's rounds. |
| How are connections shared? | Half are reserved in equal parts, and half are common. | All in equal parts: among 400, the largest cooperative would have 20 for spending. |
| Who reads `/metrics`? | A token's holder, about its own cooperative. | Anybody, with a label: neighbours would see each other's traffic. |

## What is left

- They share memory and a disk. Each has its own limits, and nothing bounds the sum.
- The door is one thread, so one cooperative that opens connections without pause delays the others' new ones.
- If one cooperative's gateway panics, the process ends.
