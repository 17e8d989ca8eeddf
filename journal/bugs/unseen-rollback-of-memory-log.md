# A deploy that no running server saw left stale entries

Two known issues of 0.8.0 had one cause. A service keeps its log in memory, and another process takes writes while a server is away: before a rollback, or as the server starts.

**Why no cache could know.** The replies are byte for byte those of a shared log in which nothing was written.

**Fix.** The service can know. Polls come several times a second, each on a new connection, so a process that gets none for 2 s may have been out of its balancer. `ChangeEndpoint` then names every key for 15 s, as it already did at its start. The protocol asks the same of any log in memory.

**Rejected.** Renewing only from logs that are declared durable, which would delete `Handovers` and `RivalLogs`. Every service with `ChangeEndpoint` would lose its lasting hits, and every other would need a new setting to keep them.
Deleting only `Handovers` would bring stale values back for logs that were written to the older protocol.

**Cost.** A `ChangeEndpoint` that nobody polls for 2 s, as while a lone server restarts, drops its backend's entries.

**Test.** `DeployTest.anEndpointThatWasOutOfTheBalancerNamesEveryKeyThoughNoReaderSawThat`.

**Open.** A log in memory that does not name every key after a gap still leaves stale entries, as a model-run test showed with 10 of 10 values. Three more cures were weighed, and none was built.

- Reset after every gap unless the log sends a header that says it is durable. No service sends one, so each would lose its cache and its disk at every restart.
- Know such a log by the `{}*` at its start. A bounded log has forgotten its start by the time that it matters.
- Carry that knowledge in the position. Servers that saw the start and servers that did not would then be in different epochs, and could not pool.

`DeployTest.aRollbackThatNoRunningProcessSawResetsAReader` is expected to fail.
