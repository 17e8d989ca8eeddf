# A server that is starting misses a backend's move, and reads the old source for good

**Found by** a model-run test of the operator's routines.

**Showed as** 100 old values of 100 on one server of three, even after `drop --backend`. The backend had been removed and added again with a new URL, as the manual says, while that server was warming up.

**Cause.** A process watched its fleet file only once its start had ended, up to 45 s after it had read it. It then saw one edit, which changed a source, and such an edit waits for the next restart. A paused process did the same.

**Fix.** A sidecar watches the file from when it joins its fleet, and every process applies what it has missed before it serves. An edit that is first seen after a start, or after 2 s with no look at the file, may follow others. So it opens changed backends anew, as a restart would.
A start during an edit takes 0.5 s longer. A process that is paused during an ordinary change of source takes it early, and starts that backend empty.

**A bug in the fix.** A model-run test found that a file which was missing for over 2 s counted as a pause, so every server took an edit that was waiting for its restart. A look that fails now counts as a look: `FleetWatcherTest.aFileThatIsMissingForAWhileIsNoPause`.

**Left.** A process cannot see an edit that never reaches its disk, as when Kubernetes delivers two at once. So the manual says to wait for each process's log between them.

**Test.** `OperationsTest.aSourceThatChangesWhileAServerStartsIsReadFromItsFirstLookup` and `FleetWatcherTest.anEditThatIsFirstSeenAfterAPauseMayFollowOthers`.
