# A backend that began to fail got every miss twice

**Found by** an independent, model-run check of a record of clients' requests.

**How it showed.** One server retried 247 keys, where the manual allows 64.

**Cause.** [The fix for large pages](refused-home-fails-large-pages.md) let errors be retried with no ticket until 16 retries had failed, which takes a round trip.

**Fix.** Errors that find no ticket wait for the retries in flight. [A run of successes](one-success-frees-all-retries.md) sends them all, and 16 failures fail them.

**Test.** `SickHomeTest.aLargePageCostsABackendThatFailsForEveryoneFewRetries`.

**Cost.** When one home fails over 64 keys of a page, the rest take one more round trip to the backend.
