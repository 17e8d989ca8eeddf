# A woken server that was slow to reach a peer served a dropped value

**Found by** a model-run check of clients' records, once in 550,000 reads, on starved cores with TLS.

**Cause.** After a pause a server [waited for a proof](woken-server-serves-dropped-keys.md) for only 2 s. It then counted as cut off, and its feed renewed the entries that it had held through the pause.

**Fix.** It waits for 10 s, and then ends its entries. It goes on after 2 s only if it has heard every peer that was running before the pause.

| option | verdict |
| --- | --- |
| End the entries after 2 s | Rejected on paper. The links that were slow here came back, and a starved server is the worst one to empty. |
| Stay closed until there is a proof | Rejected on paper. A lone survivor would keep nothing for over 2 s, for good. |
| Go on once most peers are heard | Rejected on paper. Most of a fleet can be paused together, as on one host. |
| Wait for every peer, running or not | Rejected on paper. One lost server would then empty a fleet that had stalled together. |

A server that has ended its entries could vouch for a neighbour that woke just after it, and so open that one's old values. So it vouches for nobody for another 10 s. A server that wakes later still is vouched for by a server that is cut off, which [nothing can tell](../../docs/internals/drops.md#what-no-server-can-prove).

As first written, the rule had a server ask every peer that runs 0.9.0, at four a second after the first 16. By a reading of the code, the first upgraded server of about 60 would have lost its entries at any pause. One answer from such a peer is now enough, so a fleet is only partly protected until it is upgraded.

A model-run test then found two faults beside such peers. The server went on at that answer, before the peer's drops had come: 2 dropped values, in 2 of 9 rounds. And after a pause of 23 s with a disk, one such peer made it end all its entries. It now goes on 2 s after the answer, in both cases: `aServerThatWakesAmongPeersOfTheLastReleaseGivesTheirDropsTimeAndKeepsTheRest`.

The same test stalled a server in quarantine for 1.5 s, beside a new server, and it fetched 200 of 200 kept keys again. It waited for that peer, which is on no roll and so was not asked again, and then ended the values in quarantine too. A server in quarantine now ends nothing: `aServerThatIsPausedInQuarantineAndLosesAPeerKeepsItsDisk`.

That mend at first also stopped waiting for such a peer, and let a server in quarantine go on after 10 s. A third test then got 144 of 300 dropped values, from a drop at the new server. So it waits for that peer again, and stays closed for as long as its quarantine lasts: `aServerThatIsPausedInQuarantineAndReachesNoPeerServesNoDroppedValue`. That can cost it its lasting hits for up to 10 minutes.

**Left.** A peer of 0.9.0 that was paused too is believed. With the third server out of reach for 7 s, 14 and 144 of 300 dropped values were served. No test shows that yet.

**On real processes,** one run each: a server of three was paused through a drop of 50 keys, and its peers were paused as it woke.

| its peers were silent for | dropped values before | now | its other entries now |
| --- | --- | --- | --- |
| 5 s | 47 | 0 | Kept |
| 14 s | 46 | 0 | Ended, on that server alone |

**Cost.** A server that wakes and reaches no peer keeps entries for under 2 s during up to 10 s, where it was 2 s, and then loses them all. So do all the servers of a fleet that stalls together and loses a server in that stall: `serversThatLoseAPeerAsTheyAllStallKeepTheirEntries` is expected to fail. A model-run test saw that in two zones, with a stall within 0.5 s of a clean stop.

**Tests.** In `QuarantineTest`: `aServerThatWakesAndIsSlowToReachAPeerServesNoDroppedValueAndKeepsTheRest`, `aServerThatWakesAndReachesNoPeerEndsWhatItHeldAndCachesAgain` and `serversThatWakeOneAfterAnotherAndReachOnlyEachOtherServeNoDroppedValue` all failed before. `serversThatHadLostAPeerBeforeTheyAllStalledKeepTheirEntries` guards the cost.
