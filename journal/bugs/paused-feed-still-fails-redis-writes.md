# A paused server with several backends still made Redis refuse writes

**Found by** an independent, model-run test of the database fixes. With four backends and 80 MB to spare, 12% of the app's writes failed. Under `volatile-lru` with no key that expires, 28% did.

[The first fix's file](paused-feed-fills-redis.md) has the cause, the second fix and its cost. The tests are in `FeedGuardsTest`.
