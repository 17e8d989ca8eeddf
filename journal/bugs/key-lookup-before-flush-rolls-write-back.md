# A key that was worked out before JPA's flush rolled the write back

**Found by** an independent, model-run test of the later Spring fixes.

**Showed.** 20 of 20 calls failed with `UnexpectedRollbackException`.

**Cause, fix and cost.** Those of [the lost inner write](early-key-lookup-loses-inner-commit.md). Here the key was worked out as the method ended, which 0.7.0 did too.

**Test.** `LateEvictionsTest.aKeyThatCallsABeanIsLeftUntilAfterTheCommit`.
