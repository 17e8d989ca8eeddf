# A few bad keys made healthy servers pass on one peer's errors

**Found by** an independent, model-run test of the core and the cluster.

**Showed as** a fifth of good keys failing with the error of a home whose token was revoked.

**Cause.** One failed retry, of any key, stopped all retries for a second.

**Fix.** A home that cannot connect or log in declines the key. For other errors, retries stop only after eight different keys have failed in a row, and a key that has just failed is not tried again.

**Cost.** A bad key may be fetched twice, at most once a second by each asker.

**Test.** `SickHomeTest.goodKeysAreServedWhenTheHomeIsRefusedAndSomeKeysFailEverywhere`.

**Since then** this rule has been [replaced](../miss-path.md). The test stands.
