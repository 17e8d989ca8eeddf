# Another app's client-side caching stopped a Redis feed

**Found by** an independent, model-run test of the connectors. Beside 40 idle tracking connections, the feed of a nearly empty Redis of 1 GB stopped. 100 unchanged keys took 600 fetches in 10 s.

**Cause.** [The check for room](paused-feed-fills-redis.md) wanted 32 MB for each of `tracking_clients`, whoever they belonged to.

**Fix.** If there is no room for them all, `Headroom` counts the subscribers of `tailblame:feed`, which are the feeds of every process.

**Left.** That count needs `+pubsub|numsub`. Without it every tracking client still counts, and the refusal names the right. Redis 7.0's `INFO` does not count subscribers, and guessing low could fail the app's writes.

**Cost.** One more command in each round, only while there is no room for every tracking client.

**Test.** `FeedGuardsTest.anotherAppsTrackingClientsNeedNoRoom` and `aUserThatMayNotCountTheFeedsIsToldWhichRightItLacks` failed without the fix.
