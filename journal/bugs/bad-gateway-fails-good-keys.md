# One shard's 502s made the healthy shards' lookups time out

**Found by** an independent, model-run check of clients' requests under faults.

**Showed as** a third of the other keys' lookups timing out, while one key in five got a 502.

Its cause, fix and test are those of [gateway-errors-starve-good-keys](gateway-errors-starve-good-keys.md).
