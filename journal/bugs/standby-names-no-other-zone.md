# A zone that reached only a standby heard no drops

**Found by** an independent, model-run test of routing. That zone served a dropped value in 80 reads of 80, and `status` warned of nothing.

**Cause.** Only a leader sent maps of the cells, and it mapped only the servers that it heard.

**Fix.** Every controller sends maps. A server dials the contacts on each, and on its peers' maps. Only the leader says how a zone is cut into cells.

**Cost.** A standby sends each server a map every 5 s.

**Test.** `FleetTest.aZoneThatReachesOnlyTheStandbyFindsTheOtherZones`.
