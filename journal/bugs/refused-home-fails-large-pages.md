# One home's errors failed large pages on healthy servers

**Found by** an independent, model-run test of the core under faults. While one server got 503s, a healthy peer failed about 185 of 500 lookups, though every retry that it made succeeded.

**Cause.** Each retry in flight needed one of 64 tickets, and a home can fail more keys than that at once.

**Fix.** A retry after an error needs no ticket while fewer than 16 retries have failed. Retries after a timeout still need one.

**Test.** `SickHomeTest.aLargePageIsServedWhenTheHomeIsFirstRefused`.

**Cost.** When a backend starts to fail for everyone, each server retries all its misses, within `max_fetches`, until the first 16 retries have failed. It used to retry 64, and [now does again](failing-backend-gets-unlimited-retries.md).
