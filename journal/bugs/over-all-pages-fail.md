# `status` said that over 100% of pages fail

**Found by** an independent, model-run test of the allocator. It said 100.1% while a backend was down.

**Cause.** Failed pages had their own counter, which was read later than the pages.

**Fix.** Both counts come from one histogram. The test is `RecorderTest.aPageThatFailsDuringAMeasurementCountsAsFailedOnlyOnceItCountsAsAPage`.

**Cost.** None known.
