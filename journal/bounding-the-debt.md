# A client keeps under a second of its shard's work in flight

**Topic.** Overload and floods.

**Status.** In force.

## Repeats

[The gateway's manual](../docs/gateway.md#when-the-shard-is-overloaded) says which keys are looked up before a refusal.
