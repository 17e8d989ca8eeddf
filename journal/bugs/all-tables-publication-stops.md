# The change table stopped subscribers to a publication of all tables

**Found by** an independent, model-run test of the SQL databases. The subscriber got 0 of 10 later writes.

**Cause.** The publication took in our tables, which the subscriber lacked.

**Fix.** New change tables are unlogged, and so unpublished. The script converts older ones if such a publication exists.

**Other tries.** Refusing the set-up was rejected, since this makes it safe.

**Cost.** 0.7.0 refuses an unlogged change table.

**Test.** `HarmlessSetupTest.aSubscriberToAllTablesGoesOnGettingTheUsersWrites`.
