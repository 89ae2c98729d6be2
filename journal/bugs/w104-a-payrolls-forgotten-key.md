# W104. `lookup` denied a paid payroll whose key was old

**Status.** Fixed. `lookup` exits 3 for any undecided key from before format 3. Gateways and the console deny such a key only if they have read every entry since its time.

**Found by** an independent test, by a language model, from what [W56's fix](w56-lookup-denies-a-payroll.md) had left. A payroll was first run when its cooperative had made 300,000 requests since its key's time. It paid.
On another machine a `lookup` of the key exited 1, "never applied, and never will. Make a new one". See [the script](../scripts/leads/lookup-denies-a-payrolls-old-key.sh).
A first try with 20,000 requests showed nothing, since home also keeps traces of 262,144 ids.

**Cause.** Home takes no placeholder for a time that it has forgotten, so only the machine with the payroll's record knew the key.

**Fix.** Such a run puts each of those cooperatives on its own roll, which is a note under the payroll's name. `lookup` looks for that note before it says `too_late`.
Reading the entries since the key's time would need no note, but a busy cooperative would then never get a final answer in time.

**Test.** `gateway::keys::no_lookup_denies_a_payroll_whose_keys_time_home_had_forgotten`.

**Cost.** One more withdrawal for such a payroll. A `too_late` from `lookup` takes two more questions, and another for each 30 days of the key's age.

**Gateways and the console** at first still denied such a key, and a gateway gave a certificate of its absence. The note's id is now in the client, so their lookups ask for it too, and answer 404 as for a placeholder. The test failed at that certificate. It does not cover the console.

A single transfer that is *sent* under such a key still ends as `too_late`. That is true of its body, and as final as the refusal of a used key.
A payroll that only 0.2.0 has run has neither a placeholder nor a note, until it is run again.

An independent test, by a language model, read the additions to this fix and ran its script again. It found no fault, and tried no new case.

## A payroll that only 0.2.0 ran

It left nothing under its key, but its entries' ids have the key's hash. Gateways and the console [first searched 1,024 entries](../decisions/what-a-payroll-cannot-know.md) from the key's time, and denied the key if it was not there. That took a search which had given up for a proof.

**Fix.** They call the key unused only after reading all of the cooperative's entries from ten minutes before its time. If those are over 1,048,576, which a bisection shows, or some are pruned, they answer 404, which is not final, and give no certificate of absence.

| Option | Verdict |
|---|---|
| Doubt every undecided id from before format 3, as `lookup` does | The least code, but no gateway of a network in format 2 could certify any absence by a lookup |
| Stop at the switch to format 3 | A debit that was held then is applied later, and nothing says when |
| **Read everything, or claim nothing** | Chosen. We had held that no such search could end in time, without measuring it. A payroll reads 65,536 entries in about 0.15 s, which suggests 2.4 s at the bound. That was not measured |

**Cost.** Only lookups of undecided ids from before a network's switch to format 3 pay anything. Each may read up to the bound, and answers 503 if its deadline comes first. Beyond the bound it answers 404 for good. Sending the request under that key still ends as `too_late`, so a program can settle its outbox that way.

**Test.** `old_payrolls::nor_if_that_payroll_was_run_long_after_its_key_was_made` was marked, and passes unchanged. It also checks that an unused key still gets its certificate. No test reaches the bound, a prune or the console.
