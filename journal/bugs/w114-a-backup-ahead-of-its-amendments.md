# W114. `archive verify` called a sound backup spoiled after an amendment

**Status.** Fixed.

**Found by** an independent test, by a language model, which verified stores while the council amended the network under load. Three times in two runs, `backup/head` and a shipment were "spoiled", for which the runbook says to move them out of the store. A network that was stopped just after an amendment kept "amendment 1 is missing or spoiled". See [the script](../scripts/operator/verify-calls-an-amended-backup-spoiled.sh), which showed it only with `WAY=stop`.

**Cause.** Segments waited for the amendments that prove them, but the backup did not. Those followed by a timer of 2 s. Reading the code showed two more races: a reader took the amendments before it listed the objects, and the one that it had listed could be replaced before it read it.

**Fix.** A writer puts the amendments first, and a reader takes them last. It lists them again if the highest proves nothing. A failure to write them holds no shipment up.

**Test.** `operating::a_backup_that_is_made_just_after_an_amendment_proves_itself_from_genesis`. No test forces the reader's two races.

**Cost.** A few calls to the store in the first turn of an epoch. A replica of 0.2.0 still ships ahead.

An independent test, by a language model, verified three upgraded machines' stores 520 times during 61 amendments and payments, in a network half of 0.2.0. None was called flawed.
