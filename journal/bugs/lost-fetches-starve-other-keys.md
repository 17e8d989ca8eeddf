# Keys that a gateway gives up on leave other keys no place

Found by a model-run review of the tests that 0.7.0 had eased. This test passed in 0.6.0, and had kept its name on an easier workload: a 502 in place of a lost fetch.

**Cause.** A fetch that is lost, as after a 504, keeps its place in `max_fetches` for its lifetime. The test loses 200 keys a second, which fill the 256 places.

**Open.** The test wants all 1,000 dead keys sent, which is about 450 at work at once. `brokenConnectionsKeepToMaxFetchesThoughAKeyIsAnsweredNowAndThen` allows the same source 256. No cache can pass both, and none can tell a dead key from a live one before it has sent it.
0.6.0 passed by freeing those places at any answer, and so broke the limit. The limit protects the backend, so it stays.

**Test.** `SourceConcurrencyTest.keysThatAGatewayGivesUpOnCostOtherKeysNothing` is expected to fail, at its full strictness. The easier one is now `keysThatGetA502CostOtherKeysNothing`.
