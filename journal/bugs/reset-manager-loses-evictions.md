# After resetCaches, evictions that named the old manager were lost

**Found by** an independent, model-run test of Spring apps, after the fixes for [tenants](resolver-tenants-share-cache.md) and [named managers](named-manager-takes-evictions.md).

**Showed.** Another instance kept the old price.

**Cause.** The manager dropped its stand-in, which came back only at the next use by a plain annotation.

**Fix.** Each stand-in's place is checked twice a second. If it was lost, it is put back and the cache is cleared everywhere.

**Cost.** One thread, in an app that has a manager.

**Test.** `OldManagerTest.anIdleInstanceNoticesThatItsOldManagerHasDroppedACache`.
