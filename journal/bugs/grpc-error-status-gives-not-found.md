# An error inside a gRPC reply gave "not found"

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. 90 of 90 lookups of keys on a failed shard got nil.

**Cause.** Enums were read as numbers, messages were read one deep, and any status that came with some item was learned as success.

**Fix.** Enums are read by name. The rest is [as for JSON](json-error-envelope-gives-not-found.md).

**Test.** `GrpcSourceTest.anAbsenceFailsOrIsNotRenewedUnlessItsEnvelopeIsUnderstood`.

**Cost.** Beside a field such as `request_id`, missing keys are fetched again every 2 s. Under an unusual word for success, which now includes 1, missing keys fail until one reply has lacked no key.
