# A header that an edit had added could not be taken back

**Found by** an independent, model-run test of the operator's tools. It was never released.

**Showed as** 20 of 20 lookups that still failed 15 s after the old file was put back. The service refused the new header.

**Cause.** [Gaining a secret took effect at once](first-password-waits-for-restart.md), but losing one waited for a restart, in case the file was half written.

**Fix.** Losing one also takes effect at once. It waits only if the file was written in place, and lacks a secret that the backend started with.

**Cost.** The backend starts empty on every server, as when it gains one. A file that stalls just before a header that an edit added now takes that header away until the rest comes.

**Test.** `OpenBackendsTest.aHeaderThatAnEditAddedCanBeRenamedAndTakenBack` and `onlyAWholeFileTakesAwayAHeaderThatABackendStartedWith`.
