# A half-written fleet file left a backend on the wrong source

**Found by** an independent, model-run test of the operator's tools.

**Showed as** 100 of 100 reads with another app's values, until a restart. The file's writer had stalled for 2 s before a new Redis backend's `prefix`.

**Cause.** Two equal polls were taken for a finished file, and an open backend kept the first source that it saw.

**Fix.** Only a file's last backend can be cut short. So a backend is opened again when the text that it was opened from is the beginning of its text now, however long that took, and also if the process started on the half. An older backend whose data and feed stay the same keeps its entries. While the file is half written and valid, it is in force: nothing in it tells the two apart.

**Cost.** Text that is added at the file's very end, and changes what the last backend reads, empties that backend at once instead of at a restart, [unless it came by a rename](appended-line-fails-lookups.md).

**Test.** `OperationsTest.aBackendFromAHalfWrittenFileIsOpenedAgainOnceItIsWhole`.
