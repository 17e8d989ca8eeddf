# Removing a backend and adding it again repeated an outstanding fetch

**Found by** an independent, model-run test of the operator's tools.

**Showed as** a second fetch of a key 2 s into a 9 s one.

**Cause.** Fetches in flight were forgotten with the backend.

**Fix.** The engine keeps a removed backend's outstanding keys, by name and dataset, until their lifetimes end.

**Cost.** Lookups of those keys fail until then, as after a broken connection.

**Test.** `RemovedBackendTest.addedAgainItDoesNotRepeatAFetchThatIsStillOutstanding`.
