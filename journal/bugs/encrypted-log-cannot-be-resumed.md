# An encrypted binary log could not be resumed

**Found by** a model-run test of the binary log, on real processes.

**Showed as** every key fetched again after each broken connection, under MariaDB's `encrypt_binlog`, with a snapshot given as the cause.

**Cause.** MariaDB sends `START_ENCRYPTION` with no position, wherever a stream starts. It was taken for the event that the reader had asked for.

**Fix.** The stream passes over it.

**Cost.** None.

**Test.** `BinlogResumeTest.anEncryptedLogIsResumedLikeAnyOther`.
