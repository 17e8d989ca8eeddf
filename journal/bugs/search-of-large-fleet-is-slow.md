# A server of a large fleet took up to 4 s to find its one peer

**Found by** counting, when [the search](paused-heads-make-drop-late.md) was built. A server that was cut from all its peers but one hailed 64 on each tick, and meanwhile served values that the fleet had dropped. Its own drops were as late.

**Fix.** A search's third wave is the rest of the fleet. The first useful answer to that wave is followed at once, and not on the next tick.

| option | verdict |
| --- | --- |
| Keep the pace, and renew no entry until the search has ended | Rejected on paper. It stops the cut server from serving, but that server's own drops would still take 4 s, and no other server can know to wait for them. It would also cost every server its hits in a stall of the peers' network. |
| **Hail all the rest, once 40 hails have found no way on** | Kept. We had rejected it for the million hails of a stall among 1,000 servers. But a search hails no peer twice, so the old pace sent the same million in a stall of 4 s. Only stalls of 0.75 to 4 s cost more now. |

**Figures.** Among 260 simulated servers, the cut server heard a drop in 0.77 s, and all heard that server's own in 0.91 s. The first took over 1.5 s before.

**Cost.** When the whole network stalls, each server hails each peer once, and answers as many. Among 260 servers, a server sent 168 frames about drops during a stall of 0.7 s and the next 3 s, 737 for a stall of 1.2 s, and 992 for one of 2 s. That has not been measured on real machines. A lost zone costs no such wave, since its first hails reach other zones.

**Still open.** A search ends at the first server that leads on, and a server whose head answers does not search. So a group that is cut off together, but for one link, can wait for that link's turn. [A head's first few followers now look too](stranded-head-splits-tree.md). But finding any one link between two parts means trying every pair whenever a zone is lost.

**Tests.** `DropFailoverTest.aServerOfALargeFleetMayBeCutFromAllItsPeersButOne` and `aStallOfTheWholeNetworkCostsEachPairAFewFrames`. `aCellMayReachTheFleetOnlyThroughItsLastServer` is expected to fail.
