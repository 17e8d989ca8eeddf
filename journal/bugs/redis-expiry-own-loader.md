# A loader on a Redis feed served expired keys

**Found by** an independent, model-run test of the Java API.

**Showed as** 95 to 98 of 100 keys still served 20 s after they had expired.

**Cause.** Redis names an expired key only when it deletes it. The built-in source makes up for that with `PTTL`, and a loader has no way to.

**Fix.** A Redis feed, direct or through a relay, renews only what a source with the same URL and prefix has read. It refuses a loader, and the log says what to build on. Having the feed find expiries itself would need a scan of the whole database.

**Cost.** A loader's entries on a Redis feed last under 2 s, even if no key has a time to live.

**Test.** `FeedGuardsTest.theFeedRenewsNothingForALoaderWhichCannotTellAnExpiry`, and `OwnSourceTest`.
