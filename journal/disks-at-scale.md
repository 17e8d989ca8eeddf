# Do the disk and the faster restarts hold on many machines?

[The last runs on many machines](large-failures-at-scale.md) had no disk. Since then came the disk tier, paced redials, a pass of the fill for each newcomer, and a short warm-up after a crash.
One machine with 32 cores cannot carry any of these workloads. Each question was written down before its runs.

1. Does `worst-friday.yaml` hold on forty machines, with its disks? Where does its time go?
2. With caches of 26 GB and a disk, how long does a lost zone take to return, and do pages keep the goal? Is any read wrong after machines really lose power?
3. Does pacing the redials cure the window that 216 servers lost with each zone?
4. What does the allocator gain in `worst-friday.yaml`, against `shared-lru`?
5. Does `power-cuts.yaml` hold on real processes, when the machines really lose their unsynced writes?
