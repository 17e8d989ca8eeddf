# A backend that is newer than a hard policy is not cached

**Found by** an independent, model-run test of the controllers.

**Showed as** 200 fetches for 200 lookups of one key, for a backend that was added under `observe_only` after `robinhood` had run.

**Cause.** Under `robinhood` and `static`, shares are limits and idle space stays idle. The last policy gives all the space to the backends that it names,
and no controller issues another.

**Open.** No fix was tried. A hard store never takes space back from another backend, so lending to the new one would cut into the others' shares. It
is cached as soon as a controller leads. Under `tail-blame` it is cached anyway.

**Test.** `ArenaStoreTest.aBackendThatIsNewerThanAHardPolicyUsesIdleSpace` is expected to fail.
