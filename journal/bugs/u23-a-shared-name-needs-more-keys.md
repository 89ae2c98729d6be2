# U23: a payroll can need keys beyond those of its payers

**Status.** Fixed by [payrolls on once-keys](../decisions/payrolls-on-once-keys.md). A run needs only its employer's and its payers' keys.

**Found by** an independent [review of changed tests](../decisions/reviewing-eased-tests.md#a-fourth-review), by a language model. **It is open.**

**How it showed.** Two random tests demand that two employers with one name, and no account in common, can both finish. They had been eased by giving each machine every cooperative's key.
With only the keys of its file's payers, as before, a file could not be finished on 278 of 1,000 seeds, and on 281 with lapses. Nobody was paid twice. It was not shown with real processes.

**The cause,** by reading. A run is refused if its name has paid through a cooperative whose entries it cannot read. That is the cost of [W83's fix](w83-one-key-of-two.md):
it cannot tell another employer's lines from its own that have moved. The failing seeds were not traced.

**No fix was tried.** A name of its own for each employer avoids it.

**The tests.** `such_machines_can_finish_the_files_of_both_employers` is marked. `no_payee_of_two_employers_is_paid_twice_where_a_machine_has_only_its_payers_keys` must pass.
