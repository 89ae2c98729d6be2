# H111. After a move, new requests needed the former shard

**Status.** Open for payrolls and ISO 20022, on a network that began in format 2. Fixed for reservations, returns and undated keys.

**Found by** an independent test, by a language model.

**How it showed.** A cooperative moved, and its former shard went down. Plain transfers committed. But it could not accept a new reservation or return a new credit, a new payroll exited 3, and a new pacs.008 stayed `PDNG`.

**Cause, for reservations and returns.** Their search by id reached into the former stay in four ways: its bisection strode back from the end, its index was filled in cells of 128 entries, it read outward in both
directions, and it read the entry before the one that it had found.

**Fix.** The bisection begins after the stays that ended before the id's date. A departure begins a cell, and bounds a request's entries. The search reads the later stays first.
A proof of absence still reads every stay, since an id can be dated ahead. So does a search by a bare id in the two minutes after a move, which must rule out other payers' ids.

**Cost.** An id that was dated beyond a move, and decided before it, is found only after up to 32,768 later entries have been read.

**What is open.** Every new payroll of an upgraded network first rules out that format 2 has paid it, by its payers' old entries and by notes that only the former home has. That check has no end date, since clocks may have been wrong.
For five days after its cooperative's first move, a gateway needs the former shard too, to read the register of ISO 20022. By the code that ends once it has read the register after the switch's minute. But a gateway that had paid after the move failed too, in a run that took seconds from the switch to the outage. Its `PDNG` blamed the present home, and now names the former too.
Nothing is paid meanwhile, and the same run or message is safe to repeat. The payroll's exit 3 still names no shard.

Skipping either check could pay twice. `amend move` could wait out the five days, but that would not help payrolls, and would delay a move that an overloaded shard needs. A copy in the command's folder would not help another machine. The fix is for what format 2 paid to travel with a move, as certified state.
The ledger does not have it, because only history does, so someone must first prove it to the ledger. We have not built that.

**Tests.** `a_new_reservation_is_accepted_and_a_new_credit_returned_while_the_former_home_is_down` and `an_iso_payment_that_waits_for_the_former_home_names_it`. `a_network_that_began_in_format_2_pays_a_new_payroll_while_the_former_home_is_down` is marked.
