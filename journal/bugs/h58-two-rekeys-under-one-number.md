# H58. Two rekeys under one number locked their owner out

**Status.** Fixed.

**Found** by reading, when [rekeys were designed](../decisions/a-rekey-proves-itself.md).

**How it showed.** Two rekeys are signed in one second, or by a machine whose date is behind. Each replica keeps the first that it hears of. The loser's command exited 3 and advised running it again, which sent the same rekey for ever, even with a new consent.

**Cause.** A command that is run again went on with what it had signed, whatever had become of that.

**Fix.** Home executes only one of the two, so the other's command exits 3. When that is run again, and a quorum of home runs but refuses the key or has its rival, it signs a higher number, which beats both everywhere. A later consent is heeded too.
An outage spends none of the recovery key's 16 uses.

**Options that lost,** by reasoning. Breaking the tie by the key changes which blocks are valid, and so needs a format. A record beside the recovery key fails with two copies of it, or on a medium that cannot be written.

**Test.** `a_rekey_that_lost_to_another_under_its_number_is_signed_again` failed before. In it all replicas hear the same one first.

**Cost.** None. Until the second run, replicas may still differ.

An independent test, by a language model, read the change and found nothing in it. Two rekeys in one folder are [L49](l49-a-rekey-destroys-a-key.md).
