# One resolver, on the system's C library

**Topic.** Connections.

**Decision.** Every name of a replica, a metrics port or a webhook goes through [`names.rs`](../../crates/net/src/names.rs). It calls `getaddrinfo` on a thread of its own, once at a time for each host, and keeps the last good answer.
Listeners and dials take a name's whole set of addresses.

**Status.** In force. It ends [H32](../bugs/h32-lookups-take-the-disks-threads.md), [H33](../bugs/h33-a-slow-name.md) and [H34](../bugs/h34-one-address-of-a-name.md).

## The problem

Each dial looked its name up by itself, in the runtime's pool of blocking threads, under the dial's deadline of 3 s. That made three wrong assumptions: that a timeout ends the work, that a late answer is worthless, and that a name has one address.

## The options

| Option | For | Against |
|---|---|---|
| More blocking threads | One number changes | Redials add threads for as long as lookups hang, and a name that takes 5 s is still never reached |
| `hickory-resolver` 0.26, which needs no threads | It asks two name servers at once, so a dead first one costs nothing | See below |
| **`getaddrinfo`, with a thread for each lookup** | A name means what `getent` says, as it did | A dead first name server costs each new process the system's timeout, usually 5 s, once |

We first chose Hickory, added it, and read its code before writing ours. It was not run. It would have changed what running networks' names mean:

- It does not read `nsswitch.conf`, so names from mDNS, LDAP or `myhostname` would stop resolving at an upgrade.
- Asked for both families, it goes to the name server for the family that `/etc/hosts` lacks, and waits for both. So an operator who lists IPv4 addresses there, to be free of name servers, would depend on them.
- A `resolv.conf` without a server is an error to it.

It also added 18 packages.

## Details

- A caller with an earlier answer waits 100 ms for the new lookup. Returning the old one at once is simpler, but a webhook that posts once a day would then always try yesterday's address first.
- The standard library does not tell "no such name" from "no answer", so a name that is deleted keeps its last address until the process restarts. A replica must prove its key there, and a webhook's receiver its certificate.
- `deploy probe` and the question for amendments dial only once, so they wait for the name before their 3 s begin.

## What is left

- An S3 store's name is looked up by its library. In a replica that is on the history's threads, which the log does not use.
- A listener takes the addresses that are the machine's when it starts. One that appears later needs a restart.
- With the first name server down, a new process has no address for 5 s. `transfer` and [`status`](../bugs/w121-status-cut-short.md) wait that out. A command whose own patience is fixed at 5 s or less reports that no replica answers.
