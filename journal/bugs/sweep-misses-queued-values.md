# A sweep missed the values that waited behind a failed disk

**Symptom.** Just after its disk had failed, a server went on serving a value whose group had changed. Seed 7 of `PowerCutSimulationTest` found it, in a run of 40 seeds.

**Cause.** A sweep began once a sync had ended, and took every earlier value to be in the log by then. But a disk that has failed and been erased answers syncs at once, while new values wait in its queue.
The sweep ended without them, the change was let go, and the values were then written.

**Fix.** A sweep begins once the queue has been appended. The test is `DiskTest.aSweepAlsoMeetsTheValuesThatWaitForAFailedDeviceToWork`.
