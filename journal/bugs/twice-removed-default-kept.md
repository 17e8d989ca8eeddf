# A default that came and went between two fetches stayed in a pooler

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector. It showed for 100 of 100 keys, and has the cause and
fix of [another client's SET LOCAL](other-clients-set-local-changes-values.md).

**Test.** `DefaultsTest.soDoesOneWhoseDefaultCameAndWentWhileOurConnectionWasIdle`.
