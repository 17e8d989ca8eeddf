# Two servers used different lanes, and sent every drop twice

**Found by** a run of 1,000 real servers. After their first drops, each server's traffic at rest stayed 50 segments a second higher.

**Cause.** Two neighbours in the tree reach 64 KB together, so both dial a lane. Each end used the lane that had opened last for it, which was the other's. A batch has no answer on its own link, so each end doubted its lane, and sent every frame on an ordinary link too.

**Fix.** Both ends prefer the lane that the server with the lower id dialled.

**Figures.** Nine real servers, one run each, side by side. Before: 50 segments a second at rest, 221 under drops, and 59 afterwards. Now: 51, 176 and 51.

**Test.** `LaneTest.bothEndsUseTheSameLaneWhicheverOpenedFirst`.
