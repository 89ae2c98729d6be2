# H5: liars with short links made every correct leader seem gone

**Status.** Fixed.

**How it showed.** While one replica restarted, two liars finalized only their own blocks, so the last header called every correct leader absent. They then
completed each quorum to nullify over their short links. A transfer had no outcome after 15 s.

**Cause.** A leader counted as gone by how many views old its last vote was. Views that passed faster than correct replicas heard of each other made
every leader seem gone, and skipping them kept the views fast.

**Fix.** That of [H1](h1-late-parents.md). After five views without a final block nobody is skipped as silent or behind, and then liars cannot hurry a correct leader's view.

**Test.** `racing::views_that_race_do_not_make_every_correct_leader_seem_gone`. The planted bug is `skip-without-a-pulse`. With it,
`tallyport-lab sim --campaign 8 --strategies race` broke the 10 s in seeds 3, 4 and 8 of the first 16, after a minute or two of CPU each. Without it all 16 pass.

**Failed attempts.** The first planted bug only skipped silent leaders in plain mode, with its other rules left in force. The test did not fail, so the bug now turns the mode off.
The colluders' first races broke off within seconds, whenever a disk stalled for 30 ms. A campaign's replicas now have long logs, and mostly quick disks.

**Cost.** That of H1.
