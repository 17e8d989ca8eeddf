# A Redis bulk load made healthy relays drop every entry

**Found by** an independent, model-run test of the core.

**Showed as** 6 to 12 resets, and 2,000 of 2,000 unchanged keys fetched again, during 400,000 pipelined writes of other keys.

**Cause.** A round of Redis's changes has one offset, an answer can end only between offsets, and an answer over 8 MB or 262,144 keys was turned into a reset. The relay's log also joined answers by their count of keys alone.

**Fix.** Such an answer is sent in parts, and only the last moves the position. The parts are charged to the process's memory budget, and the feed is reset only if they do not fit. Joins are limited by bytes too.

**Cost.** The feed's link is now at format 2. A 0.5.0 server or relay still links, at format 1, and resets as before.

**Test.** `FeedTest.anAnswerTooLargeForAFrameComesWhole` and `MirrorTest.longKeysAreJoinedOnlyWhileTheyFitAnAnswer`.
