# "More space helps" said yes where it could not

**Found by** a model-run test of the dashboard.

**Showed as** "Yes, -55% fetches" at no fetches, and while a feed was silent.

**Cause.** The forecast outlives the misses that it was made from, and knows nothing of feeds.

**Fix.** It says no at no fetches, and unknown while the feed is silent.

**Cost.** None.

**Test.** `MoreSpaceTest.aBackendWhoseFeedIsSilentIsNotSaidToNeedSpace`.
