# One backend's deploy kept a new server out of its cell for 5 s

**Found by** the project's audit.

**Showed as** 21 of 175 keys fetched by another server, though their home was running. The audit gives a service a new log just after it restarts a server, and sends a herd 3.5 s later.

**Cause.** A server takes its keys only once all its feeds give evidence, or after 5 s. Since [http-deploy-behind-balancer](http-deploy-behind-balancer.md), a feed gives none for 15 s after
a new epoch. This is inferred from the audit's steps and shown in virtual time. A second audit of the old code, on a busier machine, did not show it.

**Fix.** A server waits only 1 s for a feed whose run began in this process, since such a feed has no backlog to read.

**Cost.** If a feed's first evidence takes longer than that, the server may be filled while the feed cannot yet renew those entries.

**Test.** `PeerCasesTest.aServerSoonTakesItsKeysThoughOneFeedVouchesForNothing`.
