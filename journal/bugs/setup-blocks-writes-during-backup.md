# Running the set-up during a backup blocked writes until the backup ended

**Found by** an independent, model-run test of the SQL databases. A write waited 22 s, as long as the dump.

**Cause.** With writers locked out, the script waited for an exclusive lock that it did not need.

**Fix.** It alters the change table only when it makes it, and all its waits are short.

**Cost.** Dropping a trigger needs an exclusive lock, so that fails after 30 s of a backup.

**Test.** `HarmlessSetupTest.writesGoOnWhileTheScriptRunsDuringABackup`.
