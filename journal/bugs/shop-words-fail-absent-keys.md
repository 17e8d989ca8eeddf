# "Tablet" in a list of absent keys failed their lookups

**Found by** an independent, model-run test of the connectors. For four healthy forms of reply, 40 of 40 lookups of absent keys failed. 0.7.0 served them.

**Cause.** [The fix for failed shards](failed-shard-read-as-absence.md) looked for `table`, `host` and the like anywhere in a member's names and text, joined with no spaces. That outranked a name such as `not_found`. Keys were taken out of the text, but not out of the names in a map.

**Fix.** Short words must now stand whole. Keys are taken out of names too. A member that is named for absence and names a key of the request is believed, unless it speaks of a shard, or of machinery and a fault. "Not found in the database", beside a key, only says where the service looked.

Two twins went with it. The key `error-codes` in a `not_found` map failed its lookup, and the key `missing-link` in a `skipped` map gave a false "not found".

**Rejected.** Letting the name always win. `"missing": ["host-2"]` and `"missing": {"b": "no such host"}` would give a false "not found" again.

**Cost.** Believing such a member [gave wrong answers](failed-node-reads-as-not-found.md), so that rule was narrowed. Data such as "Oak table" still fails its key in a `missing` or `not_found` list.

**Test.** `AbsentKeysTest.keysAndDataInAReportOfAbsenceAreNoError` failed in 11 of 12 cases without the fix, and `aKeyMakesNoFailureLookLikeAnAbsence` in one.
