# A distant Redis's feed kept no entries under a long deadline

**Found by** an independent, model-run test of the fixes to the connectors. It showed as 76 fetches for 212 reads of unchanged keys, with
Redis 30 ms away. It is the twin of [slow logins](slow-login-loses-feed-hits.md), which has its cause, and why it is kept.
