# Drops skipped the servers on the other side of a rollout

**Found by** an independent, model-run test of cells and zones under faults. A rolling restart changed a backend's URL. Ten seconds after a drop on the restarted server, its peers served 200 and 159 of 200 old values.

**Cause.** Drops were addressed by a hash of the backend's name and dataset.

**Fix.** They go by the name alone.

**Test.** `DropDeliveryTest.dropsCrossARolloutThatChangesTheSource`.

**Cost.** Servers that give one name to different data make needless fetches.
