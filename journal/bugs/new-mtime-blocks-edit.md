# Setting the fleet file's time holds an edit back

**Found by** an independent, model-run test of the operator's procedures.

**Showed as** a new backend that was still unknown 15 s after its edit, which `touch -c -m` had followed.

**Cause.** The [watch for a writer](half-written-file-is-served.md) takes every `IN_MODIFY` for a write that a close will end. Linux also sends it for a new time or a `truncate` by path, and no close follows those.

**Open.** No fix has been tried. The watch could count opens and closes too.

**Test.** `FleetWatcherTest.anEditIsAppliedThoughItsTimeIsThenSet` is expected to fail.
