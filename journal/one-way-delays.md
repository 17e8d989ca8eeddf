# How can a server tell on which way a round trip is held up?

## The problem

[The limit for a full link](full-links.md) went by round trips, and two bugs came from that.

- Peers that all worked through a growing queue at a steady pace looked like a full link, so pages were refused that the backend could have served.
- With every link full both ways, one server starved. Its asks queued behind its own answers. It asked for less, which did not shorten that queue.

In both, the delay is on the way *there*. A full link into a server delays the way *back*.

## What was chosen

Each reply has its sender's clock, in six bytes. The stamp's lead over the time of sending, less the least such lead, is how long the ask was queued. LEDBAT does the same.

| not chosen | why |
| --- | --- |
| The peer says how late its loop is | A loop can run its timers on time while its sockets have a backlog. And it says nothing of the asker's own way out. |
| The peer asks the kernel how long the ask lay unread | That is a system call for each read, in ticks of up to 10 ms, and it dates only the last packet. |
| `TCP_NOTSENT_LOWAT`, with asks sent first | It does not reach a queue in the switch. |

`Inflow` uses the split in two ways. Delay on the way there, beyond twice the way back, starts no limit and earns a peer at most 120 ms of patience. And under a limit, a server may be owed more by four times what it falls short of its link's best rate by, up to 0.35 of that rate, over the time that its asks are queued, up to 60 ms. That is 21 ms of the link at most. A server that gets its link's whole rate gets nothing more, so the queues stay short.

## In the seeded simulation

Four servers have links that carry 125 pages a second each way, and are offered twice that for 4 s from rest. The figures are parts of what a link carries. They can pass it where a server fetched for itself, since fetches do not use these links.

| design | seeds | the worst server of any seed | served | within 150 ms |
| --- | --- | --- | --- | --- |
| Round trips alone | 6 | 0.24 | 0.85 | 0.78 |
| A claim of 1 times the shortfall | 3 | 0.70 | 0.92 | 0.80 |
| 2 times | 6 | 0.81 | 0.93 | 0.84 |
| 2.5 times | 6 | 0.77 | 0.96 | 0.87 |
| 3 times | 6 | 0.84 | 0.93 | 0.82 |
| 4 times | 6 | 0.81 | 0.98 | 0.84 |
| 6 times | 6 | 0.69 | 0.97 | 0.63 |

None of those rows has the cap. They have slightly different tests for a limit's start, so 2 to 4 cannot be told apart. At 2.5 times, over the six seeds, the mean of each run's worst server rose from 0.52 to 0.87. At 1.25 times the link, it rose from 0.74 to 0.87, and pages within 150 ms from 0.81 to 0.84.

With the cap, `FullLinkTest`'s four servers serve 328, 361, 376 and 378 pages, where they served 139, 388, 394 and 390.

## On real processes

Four servers each had `tc tbf` at 50 Mbit/s both ways, which carries about 98 pages a second. They shared three cores with the load, and had only the quick compiler. One fleet switched design between overloads, which each leapt from 0.3 to 3 times the link. The figures are each server's pages a second, over the 5 s that began 1 s later.

| round trips alone | with the clock and the capped claim |
| --- | --- |
| 102, 99, 95, 98 | 60, 61, 64, 61, with 311 timeouts |
| 104, 105, 75, 101 | 108, 98, 102, 105 |
| 104, 80, 102, 100 | 105, 107, 107, 98 |
| 83, 107, 108, 77 | 110, 108, 61, 103 |
| 28, 33, 89, 46, with 644 timeouts | 108, 107, 73, 106 |

**So real TCP does not yet show a clear gain,** and one server can still fall behind for some seconds. In another fleet, the worst server had 5 to 55 with no claim in four overloads, 96 and 79 with a claim of 1, and 96, 21 and 67 with 2.5 and no cap. Two of those last three had hundreds of timeouts, which is why the claim has a cap.

**A sudden overload of every link sometimes jams for over 6 s,** with either design. Fetches then rise severalfold. In one trace a server had no limit and asked almost nothing of its peers, so it had probably gone past them all. Its fetches fill the same link, and `Inflow` does not count them. The simulation recovers from that state, as `FullLinkTest.aServerThatHasGonePastAllItsPeersOnAFullLinkGoesBackToThem` shows, so the cause is not proved.

## Wrong guesses

- **That the way there could simply be added to the 60 ms.** That mends the steady state: the worst server got 0.83. But every server then lengthens the others' way there, and round trips swung between 90 and 240 ms. In the first 3 s of an overload, one server still got 0.59 to 0.68.
- **That the way there could be subtracted from the queue.** The trips are those of asks that were sent a while ago. Peers that get three times what they can do have a far longer queue by then, and the difference started a limit. The queue is now split in the trips' proportion.
- **That all of the way there is the peers'.** Links that are full both ways delay both ways alike. The limit then started late, and peers were gone past meanwhile.
