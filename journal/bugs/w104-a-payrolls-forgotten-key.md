# W104. `lookup` denied a paid payroll whose key was old

**Status.** Open in one case. `lookup` exits 3 for any undecided key from before format 3. Gateways and the console [find a payroll that only 0.2.0 ran](../decisions/what-a-payroll-cannot-know.md) if it paid within 1,024 entries of its key's time, and otherwise still deny that key.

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

## What gateways cannot tell

A gateway that is asked for the `--key` of a payroll which only 0.2.0 ran, after home had forgotten that key's time, still says that no request had that id. That is true of the id, and misleads about the payroll. Two cures are left, and we took neither.

- **Doubt every undecided id from before format 3,** as `lookup` does. No gateway of a network in format 2 could then certify any absence, and none ever could for those ids. Programs that settle their outbox by that answer would stop.
  A gateway has never run a payroll, and its API does not offer to answer for one.
- **Search the statement for the payroll's name.** Home forgets an id only after 262,144 later ones, so each such lookup would read at least that many entries, and none would be answered in time.
