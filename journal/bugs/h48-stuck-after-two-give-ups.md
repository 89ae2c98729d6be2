# H48: after two give-ups, the council could pass nothing

**Status.** Fixed.

**Found** by an independent test, by a language model, of the fix of [H37](h37-stuck-after-a-give-up.md).

| How it showed | Cause | Fix |
|---|---|---|
| `give-up --without 1` passed twice, and shard 1 came back. A plain give-up, a halt and every amendment exited 2 | A fence of round 1 needed shard 1's proof of round 0, which no command would propose | A fence needs no proof of the round before if some shard has one of its own round already |
| Shard 1 was left out and came back. In the next round shard 2 was lost. `give-up --without 2` exited 3, and `halt 2` exited 2 | Shard 0 then left out both, and the commands looked for exactly the list that was given | Any list that includes the lost shards will do |

A header has only a digest of its list. So the commands try lists, shortest first, up to 16,384: any three further shards of forty.

**The option that lost.** Carrying the lists in a proposal's evidence changes that file's encoding, and a folder that has seen only headers would not know them.

**Tests.** `the_council_goes_on_when_a_shard_that_missed_two_give_ups_is_back` and `a_later_give_up_can_leave_another_shard_out` failed before. The first passed at first, because a folder that holds all the council's keys does not check its own fence. It now proposes, signs and submits.

**Cost.** A member who still runs 0.2.0 cannot sign in these two cases.
