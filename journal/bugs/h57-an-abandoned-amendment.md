# H57. A program that followed an abandoned amendment followed no further

**Status.** Open.

**Found** by reading, when [the resume was designed](../decisions/a-resume-is-an-amendment.md).

**How it showed.** A shard alone executes an amendment, tells its clients, and is lost. The council gives that round up and halts the shard under the same number. Those clients' folders then refused every later amendment, and `deploy join` refused the true manifest.

**Cause.** Nothing said which of two amendments under one number is in force, and programs compare only epochs.

**Fix.** `Network::overrules` says so: a later round wins, and a resume of every shard wins over any other amendment. Members sign a later round only once every running shard has fenced the earlier one.
Whoever [asks for amendments](../decisions/one-way-to-follow.md) asks for its last one again, and a client that is sent a successor of another amendment has its folder ask. A proposal and a joined manifest count too.
The folder's manifest is then replaced. A command says so, and works the next time. A gateway or a console starts itself again. A store's abandoned amendment counts as missing, so its replica writes the true one.

Moving a running program's network back lost, by reasoning: its parts rely on cooperatives and resumes only being added.

**Test.** `programs_that_followed_a_lost_shards_abandoned_amendment_follow_the_council` has `amend show`, a member, a plain command and a running gateway. It failed before. `only_the_present_council_overrules_an_amendment_by_a_later_round_or_a_resume_of_all` has the rule itself. No test has the store or the join.

**Cost.** Each question without a key gets one more amendment.

**What is left.** If the abandoned amendment replaced the council, the true manifest must still be copied by hand. Otherwise a retired council's keys could take over any folder, and no program can tell the two cases apart. `a_folder_drops_an_abandoned_amendment_that_had_replaced_the_council` is marked, and fails so.
A running shard's certificate could tell them apart. That was not built: it gives one shard a say in who the council is, and after a resume of every shard there is none.
A replica whose machine's manifest has such an amendment needs `amend show` and a restart. The Python library's `Network` must be loaded again.

An independent test, by a language model, found [H66](h66-an-overruled-client.md). It did not try the store or the join.
