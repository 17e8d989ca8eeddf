# A witness on a healthy shard overruled a reply's error

Found by an independent, model-run test of [the proof of absence](grpc-zero-status-gives-not-found.md). 60 of 60 lookups of a failed shard's keys got nil, against 50 in 0.7.0.

**Cause.** An empty reply with `"code": 503` counted as half of the proof. Fields such as `failed_ids` or `"state": "FAILED"` were not taken for statuses.

**Fix.** An empty reply with a usual error fails its keys. A field that no success has had counts as a failing status if its name or value holds a word for an error.

**Rejected.** Failing on every new field, which would fail each service that lists its `missing` ids.

**Test.** `AbsentKeysTest.aWitnessOnAHealthyShardOverrulesNoError`.

**Cost.** A service that says `error` under status 200 when no key exists fails those keys.
