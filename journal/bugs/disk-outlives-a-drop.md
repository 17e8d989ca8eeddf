# A disk outlived the record of a drop

**Symptom.** A value that had been dropped came back from a disk, and stayed. No disk had been lost. There were six ways, all found before any release had the tier.

| the way | the fix |
| --- | --- |
| A server in no cell logs no drops, so an old copy of its disk had nothing to catch up from. | Shared memory counts the disk's syncs. A disk that lacks one is emptied. |
| A backend was not open when a roll call was given up, and the next process opened it. | Giving up also ends the proofs of unopened backends, in both tiers. |
| A peer removed the backend, and so forgot its drops, but kept its lineage. | The drops stay on disk. With no disk, the lineage ends. |
| The server ran without its disk, as in a rollback. The index changes the capacity, so the memory was discarded, and the next start looked like a reboot. | The memory file's seal says whether its process had a disk. A failed start keeps that file. |
| A server that had given its own disk up still vouched for its peers' disks. | It takes a new lineage. |
| A peer that was silent for 10 s left the roll, so the last server to go down needed no roll call. | A server that has lost most of its peers keeps them for 10 minutes. |

**Cause.** In each case, a server took the lack of any record of a drop for proof that there had been none.

The tests are in `PowerCutTest`, `FleetCrashTest` and `CacheMemoryTest`. [The manual](../../docs/disk.md#what-it-assumes) lists what still cannot be detected.
