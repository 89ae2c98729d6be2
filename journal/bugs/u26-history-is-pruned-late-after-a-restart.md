# U26: after a restart on a slow disk, history stays above its limit for a while

**Status.** Open. It costs disk space for some seconds, and loses nothing.

**How it shows.** In seed 34110089 of `tallyport-lab sim --ground slow-disks`, a replica had 18,582 bytes of history where 16,384 were allowed, 23 s after its restart. The simulator allows 10 s once the load has ended.

**Cause,** by a trace of the uploader. That seed has a segment for each block, no snapshot yet, and disk steps of 100 ms. The replica came back with 110 segments that it had already archived and deleted, which we infer that it replayed from its log.
They appeared as files 11.5 s later, and were verified in the store within 3.5 s. The writer then deletes files one at a time, and four were left when the time was up.

**A wrong guess.** The four files counted for exactly the limit, which suggested that the size of the inherited inventory was left out. It is counted.

**Not built.** To skip the files of segments that the store is known to have, or to delete files side by side. It was found after the release's last change, and segments of the usual size are far fewer.

**Test.** `a_replica_that_restarts_on_a_slow_disk_prunes_its_history_in_ten_seconds`. Any change of timing changes that seed's run, so a pass proves no fix.
