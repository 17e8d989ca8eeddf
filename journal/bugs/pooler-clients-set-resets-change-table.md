# Another pooler client's SET stopped the change table's feed

**Found by** an independent, model-run test of the SQL databases. 50 unchanged keys were fetched 1,000 times in 30 s.

**Cause.** The check used whatever search path the pooled session had.

**Fix.** Each check sets its own path and role, for its transaction alone.

**Cost.** One more statement in the same round trip.

**Test.** `ChangeTableTest.whatAPoolersOtherClientSetsResetsNothing`.
