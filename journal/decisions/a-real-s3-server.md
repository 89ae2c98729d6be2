# The archive is tested against a real S3 server, Garage

**Topic.** Testing and measuring.

**Decision.** `./test.sh` builds Garage 2.5.0 from crates.io, unoptimized, once for each machine, and runs the archive's tests
against it. The build goes on beside the lints, and is kept in `~/.cache/tallyport`.

**Status.** In force.

**Key numbers.** Garage takes 103 s to build on six cores. It exposed two bugs: a damaged object that was never repaired, and
feeds that failed on a slow store.

## Options

| Option | To install | |
|---|---|---|
| **Garage** | 103 s on six cores, 6.4 minutes of CPU, 67 MB | One process, and one flag makes a bucket. It needs only cargo. |
| Ceph's gateway | 75 Debian packages, with a monitor and a storage daemon | It needs root and Debian, and three daemons for each test. We did not time it. |
| A server of our own | | It would share our own mistakes about S3. |

Garage is under the AGPL. The tests only run it, and nothing links to it or ships it. It has no conditional
put, which suits us: the archive must work on the plainest store.

## What it found

We flipped a bit in Garage's own files. It answers a read of such an object with `200`, and then
closes the connection. Replicas took that for an outage, and never repaired the object. Now an object is spoiled if the store fails two reads of
it, and says after each that it has it. Wrongly calling an object spoiled costs little, since a repair looks in the store again first.

On two busy cores Garage was really slow, and feeds failed as unavailable. An answer read 16 segments one after another,
which took longer than the 10 s that a feed waits, so every answer was dropped and asked for again. An answer now ends with the
first segment after 500 ms.

The tests also kill Garage, stop it so that it takes connections and never answers, and slow it through a relay. They give
three operators a store each, because replicas that share a store have no second copy to repair from.
