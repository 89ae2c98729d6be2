# W47: a proposal undid one of its own changes

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** `limits 1 --issued 100.00` and then `limits 1 --accounts 50000` were added to one proposal. Signers read "100.00 issued". Afterwards an issue of 5,000,000.00 committed. `rules` and `timing` did the same.

**Cause.** Such a change replaces a whole table. The command filled in the unnamed figures from the network in force, and not from the proposal so far.

**Fix.** Each change is made from the network as the earlier ones leave it, and takes the place of an earlier change of the same table. So a signer reads one line for each, beside the figure in force.
`show`, `sign` and `submit` refuse any proposal in which a change overrides an earlier one, such as two keys for the agent, or a file that 0.2.0 wrote.

The replicas cannot refuse it too: what an amendment does is fixed within a format, and networks may have executed such amendments.

**Test.** `each_change_of_a_proposal_builds_on_those_before_it` failed before.

**Cost.** A half-signed proposal of 0.2.0 with two such changes must be given up and made again.

**An independent test,** by a language model, built one proposal from fifteen commands, among them limits, new keys and a suspension for cooperatives that it admitted. It found no change that was lost.
