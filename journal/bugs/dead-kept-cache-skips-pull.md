# A kept cache that could not be renewed skipped the pull

**Found by** an independent, model-run test of the operator's tools, as up to 21% of lookups going to Redis in the 2 s after `ready`.
Its cause, fix and test are those of [the same find in the core](useless-kept-cache-skips-fill.md).
