# A cache with no peers keeps receipts for its drops

## The problem

A controller repeated an operator's drops to each server with no peers that linked. It judged what the server had missed by when that name had last reported, and from which address. That failed twice:

- A server that [moved away and back](bugs/moved-server-revives-drops.md) served 50 of 50 dropped values from the cache that it had left.
- A controller that [restarted](bugs/stopped-server-misses-confirmed-drop.md#a-controller-that-restarted-after-the-drop) had nothing to repeat.

Both come from keeping the record in the controller, when it is a fact about one cache.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Repeat every remembered drop to each new process | After 257 drops, every restart would lose those backends. |
| Key the controller's record by the cache's lineage | Mends the move, but not a disk that was copied, and not a restart of the controller. |
| Discard a kept cache that the controller does not know | Empties the disks at each power cut. |
| **The cache keeps the number of the last drop that it heard** | Kept. The controller's record of each server is gone, with its 5 s of slack and its hour of memory. |

A receipt is for one run of a controller and one backend. So a drop whose keys are lost ends one backend, and not the whole cache. It is written only once its drop would outlive the process. A receipt that is lost, or has no room, costs only a repeat.

A receipt stands for all the earlier drops too, so they must arrive in order. A frame that an event loop sends can overtake one that another thread has queued, so no event loop sends a new drop.

On real processes, in one run each, both cases now give 0 of 50 dropped values, where they gave 50. In the second, another backend and the server that had heard kept their entries.

At first a standby passed no drop on, so that the leader could repeat the keys alone. A model-run test gave a returning server a route only to the standby, and got 50 of 50 dropped values. Every controller now passes drops on: `MissedDropsTest.aStandbyTellsAServerOfTheLeadersDropOnceALinkedServerHasShownItsReceipt`.

A running server could then read another controller's word before the keys, as on waking from a pause, and lose the whole backend. The same test saw that with two observers. So a running server with several controllers makes a drop that is passed on 0.5 s later, if it still lacks the receipt: `HeardDropsTest`.

## Costs

- With a standby, a server that was stopped during a drop loses that backend's entries if the standby reaches it before the leader does.
- A server that missed a drop of a controller that has since restarted or been replaced loses that backend's entries. So does one that heard the drop while it ran 0.9.0, once.
- A linked server makes each drop twice: once for its receipt, and once for its answer.
- A server with kept entries opens its port only when a controller has answered, or after 2 s if none links.
- A server of 0.9.0 shows no receipts, so nothing is repeated to it until it is upgraded.
- A server sends its receipts again at its next report after a drop. They take about 25 bytes each.
