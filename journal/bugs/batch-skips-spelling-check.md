# A feed renewed a batch's value under a spelling that it never names

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. `kettle:de-de` stayed stale for all 20 s watched, while the feed named `kettle:de-DE`.

**Cause.** Items show only the listed parts of their keys, yet batches were excused from `Tailblame-Key`.

**Fix.** `Spellings` notes the shared parts of the keys that the feed or a `Tailblame-Key` gives. A value under any other spelling lasts under 2 s.

**Rejected.** Refusing the set-up, which 0.7.0 documents. Looking for the part in the item, which may only echo the request.

**Test.** `JsonBatchTest.aSharedPartIsRenewedOnlyInASpellingThatTheServiceHasUsed`.

**Cost.** With no such header, a locale is not renewed until the feed has named one of its keys since the server started. The table takes 32 KB for each such backend.
