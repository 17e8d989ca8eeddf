# A restarted server was ready before it had its feedless backend's keys

**Found by** an independent, model-run test of the operator's tools. A server was ready with about 5,000 of its 100,000 entries, if it had kept one entry of another backend.

**Cause.** A backend with no feed counted as having kept its entries. That rule was from before such a backend, with `max_staleness`, was handed over.

**Fix.** Only a backend that is never handed over counts so.

**Cost.** Such a server is ready only once it is filled.

**Test.** `DeployTest.aServerThatKeptOnlyAnotherBackendsEntriesWaitsToBeFilled`.
