# W222. A provider's cooperative was "ready" with a key that had been replaced

**Status.** Fixed.

**Found by** reading.

**How it showed.** A cooperative replaced its key elsewhere. Its provider could no longer pay for it, and still answered its `/readyz` with 200.

**Cause.** Readiness rested on the shard's pulse. A [pool](../decisions/a-providers-pool.md) gets that over shared links, which the neighbours' keys keep open.

**Fix.** `/readyz` also compares the cooperative's own key with the one that the network lists. If they differ it is a 503 that names the missing file, until the gateway has that file.
At a provider `/readyz` already needed a token, and now the manual says that it speaks only for that token's cooperative. The neighbours stay ready.

| Option | Against |
|---|---|
| Fail it for the whole process | A load balancer would take every neighbour out of service |
| Refuse the cooperative's new requests too | A gateway takes up to 2 s to notice a new key in its own folder, and a payment of that moment now waits and succeeds |

**Cost.** A copy of the pool's keys and one comparison for each call of `/readyz`.

**Test.** `gateway::tenants::only_the_cooperative_whose_key_is_replaced_is_not_ready_and_only_until_the_new_one_is_there`, for a running gateway and after a restart.
