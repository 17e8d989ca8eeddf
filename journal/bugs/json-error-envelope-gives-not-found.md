# An error under status 200 gave "not found"

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. 40 of 40 lookups of existing keys got nil.

**Cause.** Only the last unknown status was kept, so a currency's `code` hid `"code": 500`. Nulls were answered before the status was checked. `"success": 0` was not taken for false.

**Fix.** Both splitters now tell `ReplySigns` each field, at any depth, and it keeps every status by its path. A null item is judged as an absent one is. A status is learned as success only from a reply that lacked no key, and never if it is a usual code of an error. A "not found" is renewed only if every field beside the items is understood, so an error in words that nobody listed lasts under 2 s.

**Rejected.** Failing under every unusual status, which would fail each missing key of a service whose success is `10000`. Renewing no absence at all, which would cost a sparse backend its hits though a bare list hides no more than a 404 does.

**Test.** `JsonBatchTest.anAbsenceFailsOrIsNotRenewedUnlessItsEnvelopeIsUnderstood`.

**Cost.** Beside a field such as `request_id`, missing keys are fetched again every 2 s. Under an unusual word for success, which now includes 1, missing keys fail until one reply has lacked no key.
