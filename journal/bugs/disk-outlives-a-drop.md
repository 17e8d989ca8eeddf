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

## Three more ways

**A server came back alone.** The others had taken it off their rolls. It confirmed a drop on its own disk and went off again, and they then served the old value.

| option | verdict |
| --- | --- |
| Keep a silent peer on the roll for 10 minutes | Not built. A server that was away for longer does the same. |
| Keep it there for good | Not built. After any server had been retired, the next power cut would discard every disk. |
| Confirm once most of the old roll is back | Not built. Rolls shrink one peer at a time, so two of five servers can have gone on without the other three. |
| **A disk counts only once its server's roll call has ended** | Built. The others cannot know of the drop, but the server that confirms it knows that it has not heard from them. |

So after a power cut of the whole fleet, drops get `NOTDURABLE` until every server is back, or for 10 minutes. They are still made. A server also syncs its roll as soon as that changes.

**A peer joined while a server was off.** That server waited only for its old peers. They were waiting for the newcomer, whose disk alone had a drop, and yet they vouched for it. A peer that is waiting now passes its roll on, at 16 bytes for each server.

**Every server ran without its disk, and then rebooted.** The state directory now names the disk of the last run, and any other disk is emptied.

**What no design can mend.** With no state directory, or under a release that knows of no disk, such a run writes nothing that lasts. The next start finds the same bytes as after an ordinary power cut, which must keep the disks.
And a server that has heard from nobody for 10 minutes cannot tell peers that are off from peers that are gone. It must confirm drops in the second case, so it is [a server that is cut off](../drop-log.md#what-no-design-can-mend).

**Tests.** In `PowerCutTest`: `aServerThatCameBackAloneConfirmsNoDropThatItsNextPowerCutCouldUndo`, `twoServersThatCameBackWithoutTheRestConfirmNoDropForEachOther` and `aServerWaitsForAPeerThatJoinedWhileItWasOff`. The first replaces a test that required the lone server to confirm its drop.
`DiskOptionsTest.aDropInARunWithoutTheDiskOutlivesAReboot` has the state directory, and `PowerCutTest.aDropWhileEveryServerRanWithoutItsDiskOutlivesAReboot` is expected to fail without one.
