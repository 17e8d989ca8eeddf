# A sidecar waited for controllers that were down

**Found by** an independent, model-run test of a fix of [known-R20](known-R20.md). It was never released.

**Showed as** 2 s more of refused connections at each start, though the server had its last policy and its cache.

**Cause.** Its ports had been made to wait for the policy in force, so that no client would see an old disk's.

**Fix.** That was undone. A server never waits for a policy.

**Cost.** Until it is ready, a sidecar on an old disk again serves on that disk's shares.

**Test.** `FirstPolicyTest.aSidecarDoesNotWaitForControllersThatAreDown`. As first written it passed with the wait put back, since its server was still looking for peers and so was not ready
either way. Its server now has no pool, and it fails with the wait.
