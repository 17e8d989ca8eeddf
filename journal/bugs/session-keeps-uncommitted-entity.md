# An entity that a request read uncommitted is cached later, and renewed

**Open. Found by** an independent, model-run test of Spring Boot apps.

**Showed.** 47 of 47 reads gave a price that was rolled back.

**Cause.** Only the load's own transactions are checked. A session that is open for the request remembers what earlier ones read.

**Fix.** None was tried, for lack of time. The request's page could remember such a transaction.

**Test.** `AppSetupsTest.whatASessionReadUncommittedEarlierIsNotRenewed`, expected to fail.
