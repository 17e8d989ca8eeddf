# A prepared write outlived its row in the change table

**Found by** a model-run test of the feeds. After a crash, `COMMIT PREPARED` named no key, and the old value stayed.

**Cause.** The change table is unlogged, so a crash or a failover empties it. A prepared transaction survives both.

**Fix.** The epoch includes the prepared transactions that were already running in the snapshot from which rows are kept. The head row is made anew after a crash, so those include every survivor. A reader could instead name every key as a survivor ends, but a reader that started later would not know to.

**Cost.** A transaction that stays prepared for 30 to 60 s drops the entries twice. Ordinary two-phase commits drop nothing.

**Test.** `ChangeTableFaultTest.aPreparedWriteWhoseKeysWereLostInACrashResetsEveryReaderAsItCommits`.
