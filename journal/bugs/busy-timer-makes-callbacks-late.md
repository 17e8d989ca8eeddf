# An app's callbacks were late whenever the cache's timer was busy

**Found by** model-run reviews of the overloaded embedded server, and of bulk changes.

**Showed as** a lookup with only a callback that did not end while the timer's thread was held up, as by a change to a million keys of another backend.

**Cause.** One thread kept deadlines, applied feeds and sent pages that nobody had waited for. A page that it had not sent had no deadline at all.

**Fix.** An app's cache has a second thread that only ends overdue lookups. While pages are unsent, it also looks at them every 20 ms, and starts the deadlines of any that have been left.
A round's deadline is now set before its misses are sent, so it holds even if the sender is held up.

**Cost.** One thread for each cache, which wakes up to 100 times a second while pages miss. A scheduler no longer wakes its thread for a timer that is later than a cancelled one, or each page would have woken it.

**Tests.** `SheddingTest.aCallbackThatWasAddedBeforeSheddingRunsByItsDeadline`, `aCallbackRunsThoughNoTimerSendsItsPage` and `BulkChangeTest`. `SheddingTest`'s older cases now hold up both threads.
