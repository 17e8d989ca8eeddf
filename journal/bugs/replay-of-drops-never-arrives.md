# A controller's repeat of its drops never arrived, or emptied a cache that had heard them

**Found by** a model-run test of [the repeat](stopped-server-misses-confirmed-drop.md), before any release had it.

**Showed as** 285 links in 30 s to a server with no peers, which went on serving 50 of 50 dropped values. It had been away for 250 drops of 1,000 keys.
And once 257 drops had been made, a server that redialled before its old link had closed, or restarted twice within 5 s, lost that whole backend.

**Cause.** The repeat was bounded by its number of drops alone. Over 8 MB, the link was closed as not reading, and the next link was sent it all again.
How far a server had heard was noted only as its last link closed, and was forgotten at the next.

**Fix.** The remembered keys take at most 1 MB, and older drops end their whole backend. How far a server has heard is noted at each report, once its link has lasted 5 s.

**Tests.** `MissedDropsTest.whatIsRepeatedFitsInALinkHoweverLargeTheDropsWere` and `aServerIsNotToldEverythingAgainAfterARedialOrAShortRun`.
