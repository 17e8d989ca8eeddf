# Which work runs on which event loop?

## The problem

In `worst-friday`'s sale, a server's first loop ran for 0.4 to 0.6 of a core, and its other three for 0.07 each. That loop had every peer link, a quarter of the clients and the simulated backends' sockets.
When a host withheld half of its time, its clients' deadlines were late too. The other loops were no safer. Each sent its own misses under the pool's lock, and then waited for the router's, which the first loop holds while it writes to every peer.

One server's profile, on forty machines of 8 cores, over 30 s of the sale and the zone's loss:

| | % of the server's time |
| --- | --- |
| The first loop | 50 |
| Of that: peers' asks and replies | 23 |
| Reads and writes of sockets, nearly all peers' and backends' | 10.5 |
| Its own clients | 5.6 |
| Backends' answers | 4.4 |
| Each other loop | 7 |
| Of that: sending its misses | 1 |

## Options

| option | verdict |
| --- | --- |
| Clients on the other three loops. | It would take a quarter from the hits of a server that does not pool. |
| **One more loop for the peers, which is dealt no sockets.** | Chosen. The group's chooser skips it, so timers and HTTP sources still know it as one of theirs. |
| Other threads try the pool's lock, and queue only if it is held. | A client's loop could still lose its core while it held the lock, and stop the peers. Not built. |
| **Other threads always leave their searches in a queue.** | Chosen. It wakes no more threads, since the peers' loop had to be woken to write the frames. Several pages' misses now share a frame. |
| The peers' loop queues its own searches too. | A turn with no ticks would write to each peer twice. Not built. |
| Backends' sockets on loops of their own. | Written and never run: [loops-for-backends.patch](loops-for-backends.patch). It would take about a sixth from the peers' loop, and add two hand-offs to each fetch. On those hosts a thread that wakes often waits for milliseconds, and [spreading those sockets](page-cost.md#one-loop-while-one-is-enough) once cost 16% more time. |
| Peers spread over several loops. | Not built, for the same reason. The loop uses 0.44 of a core in the sale, so it caps a server only at about twice the sale's rate. Hubs, and the rule that a reply beats its own timeout, also need one loop. |

## What it gains

By the profile, the peers' loop loses 5.6 points and gains 3, so it is only a twentieth lighter. The gain is that clients no longer depend on it. `BusyPeersLoopTest` holds that loop inside the pool's lock, and every client still gets its hits and its timeouts.
The change was not timed by itself on real machines.

A server of four loops shared one core with ten busy processes, and each page had a miss at a hung backend. Of about 5,900 pages, 2,685 were late before, in one run. After, 2,469 and 402 were, in two. That is within the noise.
The process gets 9% of the core, and divides that among twenty threads. So a client's loop runs for 1% of the time, at 7 to 20 moments a second, and [that bug](bugs/known-S5-late-when-short-of-cores.md) stays open.

## What is left

- A quarter more of the pages pass between two threads. With `--threads 1` nothing changes.
- `TB.DROP` still takes the pool's lock on its client's loop. Handing the drop to the peers' loop is not enough: a `GET` that follows could ask a peer before the drop is in the log, and take the old value back. Every section under the lock would first have to log the waiting drops. The wait has not been measured, so that was not built.
- A miss that is still queued at its deadline is never sought, so it fills no cache.
