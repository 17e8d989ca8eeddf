# A reset missed the caches that its instance had not used

**Found by** a model-run test of plain Spring apps.

**Showed.** After `resetCaches()` on a new instance, all 257 reads on another were old.

**Cause.** Only caches that this instance had asked for were cleared.

**Fix.** Every annotated cache is served from the start. A reset or a removal also announces those that only late beans or JCache name.

**Cost.** None.

**Test.** `AnnouncementsTest.anInstanceThatHasNeverUsedACacheAnnouncesItsResetAndItsRemoval`.
