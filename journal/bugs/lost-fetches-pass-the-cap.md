# Lost fetches can take a backend past max_fetches

**Found by** the project's audit (`--seed 9203 --parts faults,deploys`), in one run on four busy cores.

**Showed as** `FETCH_CAP` broken in 18 cases, with up to 80 keys against a cap of 64, just after a service had stopped dropping its connections.

**Cause.** By reading: the [fix for a gateway's 502s](gateway-errors-starve-good-keys.md) frees a lost fetch's place once a later one is
answered. The audit counts a lost fetch until its lifetime ends, as 0.5.0 did.

**Open.** No fix was tried, and the audit's limit is unchanged. A server cannot tell a gateway that never passed the fetch on from a backend
that still works on it. Holding the places fails good keys in the first case, and freeing them passes the cap in the second. Each key is still
fetched only once at a time.

**Test.** `SourceConcurrencyTest.norDoesOneThatAnswersAKeyNowAndThen` is expected to fail. It cannot pass together with
`keysThatAGatewayGivesUpOnCostOtherKeysNothing`.
