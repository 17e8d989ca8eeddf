# Values of just over 4 MB took twice the heap that they were charged

**Found by** an independent, model-run test of the sidecar under strain.

**How it showed.** With 20 backends that had each dropped a group, 200 slow clients of 4.2 MB values ended a server within 20 s.

**Cause.** The budget charged an array's length, but G1 gives such an array a whole 8 MB region. [Tables of groups](group-changes-exhaust-heap.md) took the rest.

**Fix.** `Allowance` charges large arrays in whole regions.

**Test.** `AllowanceTest` and `HeapRegionsTest`.

**Cost.** As few as half as many such values can be in flight.
