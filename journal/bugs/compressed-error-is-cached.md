# A compressed error was cached as the value

**Found by** a model-run test of services' replies, on real processes.

**Showed as** 20 of 20 errors, still served 30 s after a fault of 1 s.

**Cause.** The encoded bytes were judged, and they are no JSON object. Conditions were refused beside `Accept-Encoding`.

**Fix.** A reply in gzip or deflate is judged as it is inflated, up to 16 MB. Any other coding is doubtful. Brotli and zstd were left undecoded: the pure Java Brotli decoder has had no release since 2017, and a native library may fail to load on an event loop.

**Cost.** Each compressed reply that holds a JSON object is inflated once. Replies in `br` or `zstd` last under 2 s until `failed: never` is declared.

**Test.** `EncodingTest.aCompressedReplyIsJudgedByWhatItHolds` and `aReplyThatCannotBeDecodedIsNotTakenForGood`.
