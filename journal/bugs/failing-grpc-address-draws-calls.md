# An instance that failed at once drew most of the calls

Found by an independent, model-run test of the Spring, HTTP and gRPC fixes. 69% of lookups failed, against 25% in 0.7.0.

**Cause.** [The fix for a frozen instance](frozen-grpc-address-fails-all.md) picks the address with the fewest calls under way, and one that fails at once has none. HTTP's pool has always had the same fault: whichever connection is free first takes the next request.

**Fix.** For gRPC, a run of failed calls counts as under way until a second after the last. For HTTP, an address that fails 16 requests in a row is left for a second, with its open connections, unless every other address is failing too.

**Rejected.** Counting all recent failures, or leaving an address at its first. Bad keys fail at healthy addresses, which would then hand their load to a frozen one.

**Left.** An instance that reports its errors inside successful replies is not passed over.

**Test.** `GrpcConnectionsTest.anInstanceThatFailsAtOnceIsPassedOverUntilItHasRecovered`, and `AddressesTest.anAddressThatFailsAtOnceIsPassedOverUntilItHasRecovered`.

**Cost.** A run of bad keys can move a healthy address's load to the others for a second.
