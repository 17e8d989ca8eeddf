# One server's slow route to a backend failed the others' lookups

**Found by** an independent, model-run test of the core and the cluster.

**Showed as** a third of the healthy servers' misses timing out, in a cell of three.

**Cause.** A home whose answers came late still counted as reachable, and askers learned nothing from their timeouts.

**Fix.** An asker counts a home's late asks. After three in a row, and only while its own fetches are in time and not held back, it fetches beside that home. One timely fetch at the home ends that. An overloaded backend is late for every server, so it gets no second fetches.

**Tried and failed.** Judging a home by how long an ask waited. A repeated ask joins its fetch late, and so looked timely.

**Cost.** The first half second of such a fault still fails lookups. That home's misses are fetched twice while it lasts.

**Test.** `SickHomeTest.lookupsAreServedWhenTheHomesAnswersComeTooLateAndThenRecover` and `aBackendThatIsTooSlowForEveryServerIsNotAskedTwice`.

**Since then** this rule has been [replaced](../miss-path.md). The test stands.
