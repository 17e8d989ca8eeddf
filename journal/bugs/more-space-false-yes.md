# "More space helps" was shown for a backend whose keys all fit

**Found by** an independent, model-run test of the dashboard in a browser.

**Showed as** "yes, -75% fetches" where 2.4 times the space saved 3%.

**Cause.** A forecast is the mean of the miss curve at a size and at 70% of it, which is a margin for the allocator. Keys that only just fit
therefore seemed short of space.

**Fix.** The figure is capped by what the bare curve can cure. The allocator's bids are as they were.

**Tried and failed.** The bare curve alone. It said 81% and 40% where the twin saved 59% and 31%, since no store is as good as the curve.
The capped figure is 63% and 29%.

**Cost.** None.

**Test.** `MoreSpaceTest`, against a twin with twice the space. Where all keys fit it said 16% to 22%, and says 1% to 2%; the twin saves
nothing.
