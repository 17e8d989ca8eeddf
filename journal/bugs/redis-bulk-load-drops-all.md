# A Redis bulk load of small writes dropped every unchanged entry

**Found by** an independent, model-run test of the connectors.

**Showed as** 1,000 of 1,000 unchanged keys fetched again, while 3 million others were loaded.

Its cause, fix and test are those of [redis-bulk-load-resets](redis-bulk-load-resets.md). Here the answer passed the limit on keys, and there the limit on bytes.
