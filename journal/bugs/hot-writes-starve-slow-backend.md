# A few hot keys that were often written cost the slowest backend its space

**Found by** an independent, model-run test of the fixes to the allocator. A backend with all the blame fell to 22% of the cache, and 6.5 to 6.9% of pages were over the goal. 0.7.0 ended the same.

**Cause.** The hot keys' refreshes were priced as if pages waited for them, which hid what its other misses cost. And the sample counted a use of a changed key as lost even when it hit, so [the discount for changed keys](changing-keys-hoard-space.md) lowered its price again.

**Fix.** Refreshes count as load, and as slow pages only in an overload. A use is lost only if it misses. The backend then held 78%, and 1.7% of pages were over the goal.

**Tests.** `DisturbanceTest.hotKeysThatKeepChangingDoNotCostTheSlowestBackendItsSpace` and `KeySampleTest.aChangeCostsNoUseUntilTheKeyMisses`.

**Cost.** A refresh that ends too late does hold pages up. Only blame prices that.

The same tester saw `status` deny that more space helps for up to 25 s after a cold cache filled, at a backend that then went from 59% to 99% hits. We take the cause to be that most of its misses were still first sightings,
which nothing tells from keys that never return. The reason now begins "for now". The estimate is unchanged.
