# After one lagging answer, a backend had no hits while its relay was down

**Found by** an independent, model-run test of the fixes. It was never released.

**Showed as** 25% and 43% of pages failing, against a healthy service that was asked over four times as often.

**Cause.** A fix of [lagged-value-held-past-bound](lagged-value-held-past-bound.md) took no hit that the feed had not vouched for, so hot keys were fetched back to back.

**Fix.** That was undone. Such a value is now dated by the last head that was known, which a server asks for itself while its relays are down.

**Cost.** None.

**Test.** `LaggedValueTest.whileTheRelaysAreSilentThatIsTheServicesOwn` and `LaggingSourceTest.withASilentFeedItIsAHitForJustAsLongAsItsPageCanWait`.
