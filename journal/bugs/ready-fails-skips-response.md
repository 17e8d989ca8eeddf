# While callbacks were blocked, a page's own future failed

**Found by** an independent, model-run test of the Java API. It was never released.

**Showed as** 453 of 8,000 requests with no reply, after the app's database stalled for 1.5 s. Each was written as `page.ready().thenRun(...)`.

**Cause.** The [refusal of new stages](known-R13-blocked-callbacks.md) applied to that future too, and `thenRun` does not run on a failure. A full executor of the app's failed it likewise.

**Fix.** Only a lookup can be refused. The page's stages are bounded as those of `allOf` are, by the refusal of new misses.

**Cost.** Such stages can take 2,048 threads for a backend, and run on one of the cache's if the app's executor refuses them.

**Test.** `AppCodeCasesTest.pastTheLimitOfBlockedCallbacksAPageStillBecomesReady` and `aPageBecomesReadyWhenTheAppsExecutorIsFull`.
