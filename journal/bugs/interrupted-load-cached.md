# What a cancelled load returned was cached

**Found by** an independent, model-run test of the Java API.

**Showed as** up to 175 of 200 existing keys "not found" for good, after a backend stalled. Its loader caught the interrupt and returned null.

**Cause.** A cancelled call's exception was dropped, but its value was not. The batch was expired after the interrupt, so the woken loader won the race.

**Fix.** A cancelled call's value is dropped, and a batch ignores every answer from just before it is cancelled, which also covers an app's own `Source`.

**Cost.** None.

**Test.** `AppCallsTest.whatALoadReturnsOnceItIsInterruptedIsDropped` and `LoaderLoadTest.aLoaderThatAnswersNullWhenInterruptedCachesNothing`.
