# A backend that is newer than a hard policy was not cached

**Found by** an independent, model-run test of the controllers.

**Showed as** 200 fetches for 200 lookups of one key, for a backend that was added under `observe_only` after `robinhood` had run.

**Cause.** Under `robinhood` and `static`, shares are limits and idle space stays idle. The last policy gives all the space to the backends that it names,
and no controller issues another.

**Fix.** While a store has an open backend that its hard policy does not name, it lends. Each named backend is guaranteed its share, and idle space goes to whoever needs it. The next policy that names every backend cuts them to their limits again.

Scaling the shares down on each server, to make one for the newcomer, would have evicted in bulk with no controller to judge the harm.

**Cost.** The baselines are not as published for that time. If every share is full, the new backend still gets next to nothing.

**Test.** `ArenaStoreTest.aBackendThatIsNewerThanAHardPolicyUsesIdleSpace`, which was expected to fail, and `suchABackendTakesNothingFromAShareAndLimitsReturnWithoutIt`.
