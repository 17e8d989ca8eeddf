# A refused certificate cost each process a fifth of a core

**Found by** an independent, model-run test of the sidecar and the operator's tools. An idle server went from 0.02 to 0.22 cores.

**Cause.** [The fix for early certificates](early-certificate-is-never-taken.md) tried refused files again in every poll, with two handshakes each time. A refused edit of the fleet file was tried as often.

**Fix.** Both wait a quarter of the time so far before they try again, up to 20 polls. New contents are tried at once.

**Test.** `FleetWatcherTest.aRefusedEditIsTriedEverLessOftenAndTheNextEditAtOnce`.

**Cost.** An early certificate is taken up to 5 s after it becomes valid, and an edit up to 10 s after the file that it lacked appears.
