# H67. One moved replica kept a machine's others from starting

**Status.** Fixed.

**Found** by an independent test, by a language model, of the fix of [H36](h36-a-moved-replica.md), which caused it.

**How it showed.** One of a machine's two replicas was given another machine's address. At its next start the supervisor exited, "cannot listen", and ran neither.

**Cause.** The supervisor started all or none. Before H36's fix no amendment could make that check fail.

**Fix.** It refuses only if no replica could listen, as before the machine has its address. One that cannot is reported and tried again like any that ends. `dev` still needs all.

**Test.** `a_supervisor_starts_its_other_replicas_when_one_has_moved_away` failed before.

**Cost.** One port in use now shows in the supervisor's output, and not in its exit code.
