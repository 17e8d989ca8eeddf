# Correcting `max_keys` or `cache_buster` kept the wrong entries

Found by an independent, model-run test of restarts with edited settings. After the restart, 35 false "not found" and 40 old values were still served.

**Cause.** A dataset was a list of the settings that someone had thought of.

**Fix.** `max_keys`, `cache_buster` and `etags` are in it when they are set. The tests list every method of both builders, so a new setting must be placed.

**Test.** `HttpDatasetTest.everySettingButTheNumberOfConnectionsChangesTheDataset`, and its twin in `GrpcSourceTest`.

**Cost.** A backend with one of them starts empty once, and does not pool with 0.7.0.
