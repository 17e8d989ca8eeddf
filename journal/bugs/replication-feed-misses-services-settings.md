# A service's replication feed missed a change of its settings

**Found by** a model-run test of the feeds. After a reload changed the time zone, or `ALTER ROLE` the search path, old values were served for 10 s, until a spot check.

**Cause.** The feed watched only its own pinned session. It counted on a comparison that only a `postgres` source makes.

**Fix.** As a separate feed it watches [what the other feeds do](../postgres-shared-proof.md). Its positions have a kind of their own, so servers renew nothing that they fetched while it did not look.

**Cost.** A reload drops the backend's entries.

**Test.** `SeparateReplicationTest`.
