# W137. A payroll paid again if its old key was given as its name

**Status.** Fixed. What remained has [since been narrowed](../decisions/what-a-payroll-cannot-know.md).

**The fault.** Release 0.2.0 took `--key TIME/NAME` for a payroll, and put a hash of that key's id in each of its requests. `tallyport payroll` has no `--key`, so the obvious change to a script is `--name TIME/NAME`.
The search for earlier payments turned only `--was` into an id. It hashed the name as text, found nothing, and paid every line again. A UUIDv7 was found, since its text is its id.

**How it was found.** An independent test, by a language model, read that search, and then showed it with the binaries of 76339acc: 1:9 was paid 1.00 before the switch, and 1.00 after it. No release had the fault.

**The fix.** The name is looked for in the same two ways as each `--was`. `a_payrolls_key_is_found_if_it_is_given_as_the_name` failed without that.

**What remains.** A payroll that had a key, and is now given an unrelated name with no `--was`, is a new payroll, as any new name is. Refusing lines that merely resemble earlier ones would stop the first weekly wages after the switch.
