# H1: two liars stopped their shard by choosing who saw their blocks

**How it showed.** Two liars, three places apart, showed each of their blocks to three replicas and finalized it with them. The other two were the next
leaders, who had to fetch it and proposed too late. Only the liars' blocks became final. A transfer had no outcome after 120 s.

**Cause.** Any final block counted as progress. So the waits never grew, and the bench and the skipping of silent leaders stayed in force. A
leader also counted its interval from when the parent reached it, and its followers from when it reached them.

**Fix.** [Plain mode](../docs/protocol.md#plain-mode), in `pacemaker/plain.rs`. The shortcuts apply only while four different leaders have final blocks
in the last 8 views, and five in the last 15. A leader now counts its interval from when its turn came, at the latest.

| Choice | Why |
|---|---|
| Four and five leaders, and not the three of a client's pulse | Liars can be two of them, and would let through as few blocks as they must. A deadline needs three correct leaders. |
| A window of views, and not of time | A slow or idle shard is not one without a pulse, and views that race should count against it. |
| Certificates go to everyone | Liars could otherwise keep the next leader in their own view for as long as a view lasts, however long the waits grew. |
| A closed link still costs its leader the turn | No liar can close the link between two others, and a shard with two dead processes stays quick. |

**Tests.** The four of `late_parents::`. With the planted bug `any-block-is-a-pulse` all four fail. On real processes, in a test build,
`processes::liars_that_show_their_blocks_late_do_not_stop_real_replicas` passed in both of two runs, and the transfer took 0.41 and 0.35 s.

**Failed attempts.** None was built.

**Cost.** In plain mode a silent leader costs 400 ms or more in every rotation, and every vote and certificate is sent six times. A shard with two silent replicas is in plain mode for about
a rotation after two more turns are lost in one rotation, and for as long as a third replica cannot lead. The tail at 40 shards under load has not been measured.
