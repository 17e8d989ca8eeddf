# Tenants that Spring Boot's Redis settings kept apart shared their values

**Found by** the project itself, as a twin of [tenants' managers](resolver-tenants-share-cache.md).

**Showed.** With `computePrefixWith(name -> tenant() + name)`, one tenant got another's value.

**Cause.** Spring Boot makes no manager beside tailblame's, so nothing used those settings.

**Fix.** `BootsManager` reads them, and runs their customizers on a builder of its own. If a key prefix, key serializer or writer is the app's code, nothing is stored and the log names the cure.

**Weighed, not built.** Such caches, and those of a Redis manager bean, could stay in Redis, which would keep their hits. But no instance of 0.7.0 evicts there. An upgrade would serve whatever Redis held before 0.7.0, miss the old instances' writes, and fail if that Redis is gone. A cache that relies on `watch` would have no bound.

**Cost.** A prefix function that is the same for every caller cannot be told apart, and so also stores nothing until it is removed.

**Test.** `RedisSettingsTest`.
