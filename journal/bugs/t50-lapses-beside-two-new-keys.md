# T50. Distant requests lapsed while a cooperative's key was replaced twice

**Status.** Fixed. The simulator found it in one seed of [a sweep](../runs/seeds-with-spaced-seats.md): 2033055, with `--amendments --ground distant`.

**How it showed.** Requests that were sent from 5.4 s on lapsed at 9.9 s, while every shard made blocks. The council's new key for cooperative 1 was in force at 6.0 s, and the cooperative had submitted another at 5.8 s.

That seed had stopped showing it. One of 200 new ones did, 7000037 with `--strict`. Its request was sent ten times, and seven blocks in a row had no frame.

**Causes.** The trace showed the first. The second was read from the code, and then shown by its test.

| Cause | Fix |
|---|---|
| Correct replicas hang up on a retired key, and a client avoids a replica for 1 s after that. So the new key's first frames went to the two liars alone | A client that is given new keys tries every replica again |
| A queue still had frames of the old key. A leader took them for forgeries, and dropped all of that cooperative's frames, the new key's too | A replica that sees a new key empties that queue, and checks its frames as they arrive for 60 s |

The first guess, that each frame's key was retired before a block could take it, was only half of it: the frames of the right key were lost too.
A frame that is signed again also counts as new now, so that its age is no sign of overload.

**Tests.** The client's `a_new_keys_frames_go_at_once_to_replicas_that_hung_up_on_the_old_key`, and the shard's `a_frame_of_the_new_key_starts_though_one_of_the_old_key_came_just_before`. Both failed with the fixes switched off.

**Cost.** For 60 s after a change of key, each frame of that cooperative costs a signature check at each replica that gets it, charged to its sender.

An independent test, by a language model, had the council replace a real gateway's key seven times, at 100 transfers a second and a round trip of 200 ms. All committed, both with the fix and before it. That run had no liars, so it shows only that the fix does no harm there.
