# `drop` counted a server that had kept the backend, but not opened it

**Found by** an independent, model-run test of the commands. The backend was then added again, and that server gave 50 of 50 dropped values.

**Cause.** A server with no such backend answered that it had nothing to drop. With no peers it has no log of drops, so nothing told the kept entries later.

**Fix.** Before it answers, the server ends the proof of that backend's kept entries, in memory and on disk.

**Cost.** Those entries.

**Test.** `DropDeliveryTest.aServerWithNoPeersHeedsAnOperatorsDropInABackendThatItOpensLater`.
