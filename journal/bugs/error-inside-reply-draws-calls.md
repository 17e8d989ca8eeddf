# An instance that failed inside successful replies drew the most calls

**Found by** a model-run review of the HTTP and gRPC sources.

**Cause.** Calls go to the instance with the fewest under way, and only the status counted as a failure. An instance that answered `{"error": "no database"}` at once looked idle and well.

**Fix.** An instance is judged once its reply has been read. A reply that is refused counts as a failure, and so does a batch's reply that has no value and looks unlike a success.

**Cost.** Sixteen 404s in a row for whole batches rest a healthy HTTP address for a second.

**Test.** `AddressesTest.anAddressThatFailsInsideSuccessfulRepliesIsPassedOver` and `GrpcConnectionsTest.anInstanceThatFailsInsideSuccessfulRepliesIsPassedOver` failed without the fix.
