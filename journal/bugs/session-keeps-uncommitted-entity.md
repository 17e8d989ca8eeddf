# An entity that a request read uncommitted was cached later, and renewed

**Found by** an independent, model-run test of Spring Boot apps.

**Showed.** 47 of 47 reads gave a price that was rolled back.

**Cause.** Only the load's own transactions were checked. A session that is open for the request remembers what earlier ones read.

**Fix.** Such a transaction marks the sessions that are bound as it begins, and nothing that is loaded in a marked session is renewed. The mark is on Spring's holder of the session, since an asynchronous request takes that to other threads.

**Cost.** What the rest of that request loads lasts under 2 s.

**Test.** `AppSetupsTest.whatASessionReadUncommittedEarlierIsNotRenewed`.
