# A key with no Unicode spelling failed its writes

**Found by** an independent, model-run test of faults that other projects have reported.

**How it showed.** On MariaDB, four of four writes failed with error 1977.

**Cause.** The trigger converted the key under a strict mode.

**Fix.** Triggers are made under a fixed, lenient mode, and name every key if they cannot spell one. That also lets writes go on after a key column is renamed.

**Test.** `WithAndWithoutTest.aKeyWithNoUnicodeSpellingFailsNoWrite`.

**Cost and limits.** None.
