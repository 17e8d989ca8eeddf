# A Debezium feed vouched for an old primary for a second after the address had moved

**Found by** reading, while giving [the other Kafka feeds](kafka-feed-misses-database-restore.md) a database.

**Cause.** It logged in once a second, and dated each probe by its writing. A write to the new primary could so be missed for a second more than the bound.

**Fix.** A new login before each probe must reach the same server.

**Cost.** Ten logins a second for each process and database, as with a change table.

**Test.** `DebeziumTest.nothingIsVouchedForOnceTheAddressHasLeftThePrimary`.
