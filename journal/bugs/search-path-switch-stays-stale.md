# A change table followed the old table after the search path changed

**Found by** an independent, model-run test of the SQL databases. 50 of 50 later writes went unseen.

**Cause.** The reader kept its old session, and the epoch left out the users' defaults.

**Fix.** The defaults are in the catalog's version, and names resolve with the source's role and settings.

**Cost.** Most `ALTER ROLE ... SET` statements drop entries.

**Test.** `ChangeTableTest.aNewDefaultSearchPathLeadsTheFeedToTheTableThatNewSessionsRead`.
