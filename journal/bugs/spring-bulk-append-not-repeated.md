# A bulk append was never repeated

**Found by** an independent, model-run follow-up of leads on the Spring starter.

**Showed as** old prices still served 20 s after a commit whose ten keys were announced with `append(offset, keys)`.

**Cause.** That method was written for mirrors, and added its keys once. On an origin it is the only way to announce many keys in one call.

**Fix.** On an origin it repeats its keys as `append(key)` does.

**Cost.** The repeats.

**Test.** `NestedTransactionsTest.aBulkAppendIsRepeatedAtTheCommit` and `ChangeLogTest.anOriginRepeatsABulkAppendAndTakesAnOffsetThatARepeatHasUsed`.
