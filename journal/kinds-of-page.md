# How do kinds of page change a miss?

## The problem

Every lookup was needed, and every page equal. On a real storefront, optional recommendations took three quarters of the cache from prices, and a crawler made 81% of checkouts fail.

## The whole path of a miss

The route, kinds, a disk and speed all change this path, so it is designed once. The parts marked *planned* are not built.

| step | who | what a kind changes |
| --- | --- | --- |
| The page is let in | `ProcessorGate` | Each rank has four times the limit of the one below. |
| The store is read | `Round` | The deadline, and so how fresh an entry must be. A minor page's uses are hidden from the store, but for one page in sixteen. |
| The cell's home, the fleet home, a witness | `Route` | The ask carries the page's standing, and its time left. |
| A disk, at any of those that keeps the key (*planned*) | `Route` | Nothing. A disk is one more place, whose value passes `Freshness.admit` as a peer's does. |
| The page pays for its fetches | [whole pages](whole-pages.md) | Its standing is what it can pay. |
| The backend's queue | `Fetcher` | Major pages go first. Minor pages get what is left. |
| The page ends | `Round` | An optional miss is left out at its limit, and its search goes on. |

The same few fields follow a miss all the way: its key, its oldest evidence, its expiry, its leg and its standing. So a later change can put them in a table with no change to the rules.

## Ranks, and not priorities

A miss carries how many priorities its kind is above or below the first kind's. That is 0 for a fleet with no kinds, and for a peer of 0.8.0. Servers also agree on it while an edit of the numbers spreads.

The first kind is the reference because the two sides need different rules. Refusing a crawler at a backend that is only slow does little harm, so a server may do that on its own suspicion.
Refusing product pages for the sake of checkouts is right only in a real overload, which takes the controller to find.

## Holding a crawl back

The budget starts 2 to 4 s late, and a crawl that grows twentyfold fills a queue in a quarter of a second. So minor pages needed a rule that acts before any latency is seen.

| design | for | against |
| --- | --- | --- |
| Refuse minor pages while latency is high | Simple. | The queue is 750 ms long before a server has timed enough answers. By arithmetic; not built. |
| A bucket of tokens on each server | Refuses a surge at once. | Eighteen buckets of three are already too deep for a backend that serves 250 a second. Shallower buckets refuse half the crawler's pages in a calm. Not built. |
| Refuse minor pages at their own server while other pages are slow | Whole pages, and no new field. | A fleet whose main pages are always near their goal would never serve a crawler. Not built. |
| **A window of their own at each backend, which starts at one fetch and follows latency** | A surge can add only one fetch for each server. A calm crawl waits a moment, and is not refused. | The window is noisy, so a crawl gets less than all of the spare capacity. |

The queue behind that window is ordered by a lot that is drawn for each page. So the pages that get through at one server are those that get through at the others.

The aim is a little over the backend's calm latency. In the first version, that calm latency could rise during a crawl, and so would have let a long crawl raise its own aim. It now rises only while no flight is held back, or the window is at its least.

A rest was first worked out once, from the fetch that had just ended. A review showed that one stall of a second then shut crawlers out for 19 s. It now follows the present window and latency.

The window first started at one fetch at any backend, so a burst at a backend of 150 ms was mostly refused. It now starts at one fetch for each 15 ms of the calm latency, which is the same rate for all, and at 12 at most. With no cap, a calm latency of 540 ms gave a window of 47 as a jam began.
Each server also used to refuse a minor page's fetches by itself, after others had made theirs. A full queue is now [a price](whole-pages.md#whole-pages-exactly) that no minor page can pay.

## Results

Eighteen simulated servers in three zones, on lean backends, with seed 1. Crawlers surge twentyfold for 30 s, an optional backend then slows twentyfold, and another goes down.

| kind | windows over its goal | slow pages | failed pages |
| --- | --- | --- | --- |
| product | 0 of 24 | 0.0004% | 0 |
| checkout | 0 | 0 | 0 |
| crawler | 16 | 38% | 38%, all during those events |

A crawl that went on for 230 s did less well: 3 of 48 windows were over the product's goal, with 0.19% slow pages. That was before the allocator knew of kinds.
