# Two servers with one id missed drops

**Found by** a model-run test of the operator's tools, as [what was left of the default ids](default-ids-clash.md).

**Cause.** A peer sends to its newest link with a name. The other process heard few drops, and its feed went on renewing the dropped values.

**Fix.** Each hello has a random number for its process. A server that has links to two processes of one name probes both, and tells both if both answer (`Namesakes`). A controller does the same from their reports, since two servers that have no third never dial each other (`MissedDrops`). A server that is told ends its entries, reads no feed and keeps to the usual bound, as after a pause. It ends its entries again once the other has gone (`Namesake`).

| option | verdict |
| --- | --- |
| Send each drop to both processes | Rejected on paper. What two logs know of each other is kept by name, so each frame of one would undo the other's proofs. Kept for servers with no peers, which have no log. |
| One of the two takes a new name | Not built. It would keep the hits, but a running server cannot join its fleet again, and the name is also that of its cache and its disk. |
| Refuse the newer process | Rejected on paper. It would then be a server that no peer can reach, which serves on. |
| **Neither relies on drops** | Kept. |

**Figures.** Four real servers, two of them with one id, each dropped 50 keys twice. One of the two still gave all 50 old values 2 s later in six rounds of eight. Now none does, and nor do two such servers with no third.

**A wrong guess.** We first counted any frame on the older link. But a dead process's last frames can come seconds late, and its successor would then have lost its cache.

**Cost.** Both servers' entries last under 2 s until one is stopped, so their backends get many more fetches. A replacement that starts on another machine while its namesake is still stopping loses what it has been handed. The two can still miss drops for the 2 to 9 s that it takes to notice. A server of 0.9.0 is not told.

**Tests.** `SeedTest.twoServersWithOneNameBothGiveUpTheValuesThatADropCouldMiss`, `NamesakeTest`, `NamesakesTest` and `MissedDropsTest`.
