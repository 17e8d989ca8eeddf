# A key that was worked out at a suspension rolled the write back

**Found by** an independent, model-run test of the later Spring fixes.

**Showed.** 20 of 20 calls failed with `UnexpectedRollbackException`.

**Cause, fix and cost.** Those of [the lost inner write](early-key-lookup-loses-inner-commit.md). Here the key was worked out as the transaction was suspended.

**Test.** `LateEvictionsTest.aKeyThatCallsABeanIsLeftUntilAfterTheCommit`.
