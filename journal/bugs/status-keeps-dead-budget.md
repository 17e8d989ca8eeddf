# A lapsed fetch budget was shown for good

**Found by** an independent, model-run test of the controllers and the allocator.

**Showed as** a warning of overload 30 s after the surge, once `observe_only` was set.

**Cause.** Servers drop a budget after 5 s, but the controller showed the last policy's whatever its age.

**Fix.** The controller drops them after the same time, from its status and from what its allocator is told.

**Cost.** None.

**Test.** `OldPolicyTest.aFetchBudgetThatNobodyRenewsIsNoLongerShown`.
