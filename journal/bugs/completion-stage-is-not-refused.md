# A cached method that returned CompletionStage was not refused

**Found by** an independent, model-run test of the cache annotations.

**Showed.** 19 of 20 reads threw `ClassCastException`.

**Cause.** The check knew only `CompletableFuture`.

**Fix.** It tests for `Future` and `CompletionStage`.

**Cost.** A cached method that returns a plain `Future` now stops the app too.

**Test.** `CacheableSetupTest.aCachedMethodThatReturnsACompletionStageIsRefusedByName`.
