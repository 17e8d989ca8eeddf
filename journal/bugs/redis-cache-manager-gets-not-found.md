# Spring's `RedisCacheManager` gets nil from the sidecar

Found by a model-run review of the manual's limits. It sends `GET prices::17`, which is the key `:17` of `prices`.

**No wrong answer.** The backend is asked for `:17`, and has no such key. To that client nil is a miss, not a value, so it calls the method. Its write is then refused, so the mistake shows at the first call. This is by reading, and was not run.

**Rejected.** Refusing keys that start with a colon, or dropping the colon. `GET hosts:::1` is the same bytes from that client for the key `:1`, and from any other for the address `::1`, which works today.
