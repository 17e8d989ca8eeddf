# Waiting for a witness timed lookups out

Found by an independent, model-run test of [the proof of absence](grpc-zero-status-gives-not-found.md). At a service that takes 0.3 s, 10 of 10 lookups of an absent key timed out, and so did fresh reads of the witness.

**Cause.** A proof that only earns renewal was begun up to 400 ms into a fetch, under a deadline of 500 ms.

**Fix.** A lookup's fetch begins it only in the first 50 ms. A refresh, for which nobody waits, has 200 ms.

**Rejected.** Answering first and proving afterwards. The key would be at the service with no fetch outstanding, against promise 5.

**Left.** A batch with some items still needs its second request, which a service that takes over half the deadline cannot answer in time.

**Test.** `AbsentKeysTest.aLookupAtASlowServiceWaitsForNoProofThatItCanDoWithout`.

**Cost.** At a service slower than 50 ms, a batch with no existing key is renewed only after a refresh. Beyond 200 ms it never is.
