# A distant Redis's feed again keeps fewer entries under a long deadline

**Found by** an independent, model-run test of the fixes to the connectors. At a deadline of 1.5 s it showed as 38 and 48 fetches for 238
reads of unchanged keys, with Redis 30 ms away, and 68 for 128 at 70 ms. At 1.2 s it was 2 for 286. It is the [price of a right
answer](slow-login-loses-feed-hits.md) after a failover, and is kept.
