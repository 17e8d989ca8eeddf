# A drop was over 2 s late when the first servers of the tree froze

**Found by** a tester, on 20 real servers with a deadline of 1.5 s. With the first two servers of the tree's order paused, pages that also waited for a slow backend gave a dropped value 2.0 to 2.35 s after its drop, in six rounds of six. With the default deadline, a server that was cut from all its peers but one took up to 2.62 s. Before [the tree](../drop-tree.md), both took 0.2 s.

**Causes.** A server tried the candidates for its head one at a time, for 0.5 s each. And a page's hits were judged only at its start, so a drop had 2 s less the deadline in which to arrive. From 125 servers up a drop takes 0.6 s, so the longest pages needed no fault at all.

**Fix.** After one unanswered hail, a server hails the next 8 candidates at once, then 32, then 64 on each tick, and also follows the first that answers (`DropScouts`). A round with a deadline over 500 ms keeps its keys, and its values end with the 2 s of any drop that names one while it waits (`TakenKeys`, `LateDrops`).

| option | verdict |
| --- | --- |
| Count a candidate that does not answer the search as silent | Rejected on paper. After a short stall of the whole network, each server would have written off dozens of healthy peers, and it tries only one a second again. |
| The dropper tells every peer, if its drop is not soon proved heard | Rejected on paper. It does nothing for a server that cannot reach the dropper, and one stalled root would make every dropper do it. |
| Widen the search without a bound | Rejected on paper. A stall of 1 s among 1,000 servers would queue a million hails. |
| Fail a long page on any late drop in its backend, and keep no keys | Rejected on paper. A large fleet's steady drops would fail every long page. |
| Look the dropped key up again, in place of failing the page | Not built. The value is already in the caller's buffer, and such a page is near its deadline. |

**Figures.** The same six rounds now gave no dropped value. Among 30 simulated servers, all heard within 0.54 s with the first 2 or 6 paused, within 0.77 s with the first 20, and within 0.79 s with one server cut from all but one.

**A gap in the first fix.** A second tester found that the sidecar made the check when a page was answered. A page of hits that was pipelined behind a slow page then waited unchecked, and was up to 0.3 s stale. The check now lasts until the reply leaves.

**Cost.** A long page fails where it would have been stale, or nearly so: 2 to 10 of each round's 72 pages failed, for that or any other reason. Such a page also keeps a reference for each key. A search costs a server 8 or 16 hails, and nothing is sent while the tree is well.

**Later.** The bound of 64 made [a large fleet's search too slow](search-of-large-fleet-is-slow.md), and has been lifted.

**Tests.** `DropFailoverTest`, in which six cases failed before the fix.
