# A token file with an unprintable character replaced a good token

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. A running server failed 50 of 50 lookups.

**Cause.** `Secret` takes any line of UTF-8, and `HeaderValue` then refused each request.

**Fix.** `HeaderValue` logs the problem once, and goes on with the last value that it could send.

**Test.** `RotatingCredentialsTest.aRotatingHeaderIsReadForEachRequestAndLeavesTheDatasetAlone`.

**Cost.** None. A source that has sent nothing yet has no earlier value, and still fails.
