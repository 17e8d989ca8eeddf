# A row read as "not found" in an EUC_JP database

**Found by** an independent, model-run test of leads from reading the code.

**Showed as** nil for a key with `¦`, whose row SQL finds.

**Cause.** The database printed the key with another character. The row came back under a spelling that nobody had asked for, and was
ignored.

**Fix.** Such a row fails its key, as any other respelling does. The feed names rows as they are printed, so the value could not be kept
fresh.

**Cost.** None.

**Test.** `MigrationTest.aKeyThatTheDatabasesEncodingRespellsIsNotCalledMissing`.
