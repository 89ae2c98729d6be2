# A webhook is a cursor on the network's history, and only the operator aims it

**Topic.** Gateways and clients.

**Decision.** A gateway posts entries and notices from a cursor, one message at a time. It keeps no queue. Each event's id is a hash of certified data, and the URL is a file in the gateway's folder.

**Status.** In force. [docs/webhooks.md](../../docs/webhooks.md) is its manual.

## The problem

Many banks' systems can take a call, but cannot hold the feed open. They need every entry, and every notice, since a payee's bank must answer a reservation.
Two rules of this project had to survive: a gateway's disk may be lost, and any number of gateways may run.

## The options

Only those in bold were built. The others lost by argument.

| Question | Option | Why or why not |
|---|---|---|
| Who sets the URL | A route | Any token holder could make a provider's gateway call the provider's other hosts. |
| | A flag | Options differ by cooperative, `ps` would show a URL's password, and one change would restart all cooperatives. |
| | **A file for each cooperative, read once a second** | The look at the disk already wakes then. Without a webhook that adds one failed `open` a second, and no thread, timer or question. |
| What is kept | An outbox | It grows while the receiver is down, and is lost with the disk. |
| | A cursor, synced for each message | Two syncs would bound the rate, to spare repeats that the receiver must handle anyway. |
| | **A cursor, synced once a second** | It can only be behind. One checksum covers damage, another network's folder and the operator's order to begin elsewhere. |
| A new or wiped gateway | Begins now | It would silently skip what came while it was down. |
| | **Begins where the operator last said, or with the first** | It may repeat a long history. The lag shows that, and `--after-entry` ends it. |
| Rate | Several calls at once | They lose the order. |
| | A message for each block | Every gateway cuts these alike, but a receiver that is slower than the blocks never catches up. |
| | **One event a message, or by choice whatever waits** | Such batches differ between gateways, so each event in them has its own id. They are not the default, because the convention tells receivers to go by `webhook-id`. |
| The id | The cursor | A [resumed shard](../../docs/runbook.md#a-shard-that-lost-all-seven-disks) gives cursors out again, and a receiver would drop real payments as repeats. |
| | **A hash of network, series, cursor, request and height** | After a resume the cursor steps back, by a binary search for the last entry that was kept. |
| Where events come from | The gateway's cache | It learns of a resume up to a second late, and has no notices. |
| | **A feed of its own** | One code serves both series. The gateway fetches and verifies each entry a second time. |

The convention says to disable an endpoint after a 410 or days of failure, and to wait hours between late attempts. We do neither, since every later event waits behind the failed one.

## What is left

- The rate of delivery, and its cost to a busy gateway, were not measured.
- Nothing tells a receiver which events a resume has undone.
- A cooperative has one URL at each gateway, and no filter by type.
- The step back after a resume reads old entries. If the archive has lost one of those, the webhook stops with an error until the operator names a cursor.
