# Handlers of failure that blocked took a thread each

**Found by** an independent, model-run test of the fixes to the core and the Java API. It was never released.

**Showed as** 6,020 threads after 6,000 lookups whose `whenComplete` waited for a stalled service.

**Cause.** The first fix of [blocked callbacks](known-R13-blocked-callbacks.md) gave each a thread, and failed futures past a limit. That skips stages that want a value, but not those that also take a failure.

**Fix.** Past the limit a future is failed as its stage is added, so the stage runs on the app's own thread. The limit is the backend's: each call of `existingBackend` once had its own.

**Cost.** None beyond that fix's.

**Test.** `AppCodeCasesTest.handlersOfFailureThatBlockTakeNoThreadsPastTheLimit`.
