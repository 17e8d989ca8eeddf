# A subscriber's copy of the change table grew for ever

**Found by** an independent, model-run test of the SQL databases. It held 101,000 rows after 100,000 writes.

**Cause.** A schema's dump copies the trigger, which fires for replicated rows, and only readers prune.

**Fix.** With no reader in the last minute, a replicated transaction logs only `{}*`, and about one in 64 deletes the older rows. The same run left 36 rows.

**Other tries.** Logging nothing was rejected: a transaction could commit unseen just after a reader began.

**Cost.** Replicated writes read the head row.

**Test.** `HarmlessSetupTest.aSubscribersCopyOfTheChangeTableStaysSmallWithNoReader`.
