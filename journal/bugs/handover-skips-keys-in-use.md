# A handover left behind the keys that were being read

**Found by** an independent, model-run test of the core and the cluster.

**Showed as** about 2,500 of 6,700 keys in use being fetched again after a clean stop, and no idle one.

**Cause.** A scan walks the index once for each band of worth, from the top. An entry that was read before its turn rose into a band that
had been walked.

**Fix.** The scan marks the slots that it has given out, and each band also takes any unmarked entry above it.

**Cost.** A bit of heap for each slot while a scan runs.

**Test.** `ScanTest.findsEntriesThatAreReadWhileItRuns`.
