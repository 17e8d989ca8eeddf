# A cell that runs short of processor time

## The problem

A pooled cell with too little processor time failed most of its pages, not the excess. Forty empty servers that started at
full load missed deadlines in their first second, so `bench` exited 1.

## Where the time goes

A page of `larkspur-quick` misses locally on about 13 keys, nearly each with a different home. A hit at a peer is two messages,
each sent and received by a server. A miss there adds a first empty reply, and a fetch that has no others to share its batch.

A profile of 12 servers on 8 cores was flat: 27% in the kernel, and no method of ours over 2%. A server at this load handles about
one message each time it wakes, with cold processor caches. So the cost is in the number of messages.

## What did not help

Forty servers at 600,000 lookups a second on 32 cores, two runs of each:

| | servers' cores |
| --- | --- |
| as they are | 20.7, 21.2 |
| huge pages for the heap and code, no leak detection in Netty | 21.2, 21.7 |
| and a young generation of 8 MB, Netty's older allocator, deeper inlining | 21.3, 21.1 |

We had expected huge pages to matter most, on a virtual machine. Loading all of an ask's keys into the processor's cache at once, as a
page's are, did nothing either: 1.26 cores against 1.25 on `peer-hits.yaml`, side by side. It was not kept.

Three designs were worked out on paper and not built:

| design | why not |
| --- | --- |
| Wait 2 ms, to share a message between pages | A server asks each peer 90 times a second at the peak, so under a fifth would find company. |
| Cells of 8 | It halves the asks and doubles the fetches, each of which costs twice the messages. |
| Hold the empty first reply for a few milliseconds | It saves one message in thirteen, and the asker would have to ping instead. |

## Giving up the hop

Since a hop cannot be made cheap, a busy cell makes fewer. A hop saves the backend's latency times the pool's hit ratio for it. When
queues add more than that to a lookup, going direct is quicker for the page as well as cheaper for the cell. `Hop` skips the part
of the keys by which the one exceeds the other.

- **It orders the backends by itself.** `ads` hits a third of the time and answers in 3 ms, so it gives way first. A backend that is slow,
  or that the skipped hops make queue, keeps its hops.
- **The signal is the growth of the round trip**, over the shortest seen, plus the page's wait in the sidecar. With the whole round trip,
  a cold pool on a long network would never fill: it has no hits, so no hop would seem to pay.
- **Keys are skipped by hash, and an eighth never are.** Skipping at random would fill the whole pool slowly and measure a hit ratio
  that is low for that reason alone.

The same forty servers from a cold start, alternately, with the three sets of flags above. The first run without it also lost a tenth of
its processor time to the host.

| | every hop made (`5f19801`) | hops given up (`457bb01`) |
| --- | --- | --- |
| pages past their deadline | 21, 0, 91 | 0, 0, 0 |
| p99 of the first 5 s, ms | 1,155, 444, 733 | 404, 375, 602 |
| p99 at the peak, ms | 85, 27, 27 | 36, 33, 26 |
| miss ratio at the peak | 6.6, 6.4, 6.5% | 6.6, 6.6, 6.6% |

`457bb01` also has a few changes to the store. With time to spare there is nothing between them.

Sixteen servers on 8 cores, at `5f19801` and the commit after it. Other work took a part of the cores, and not the same part each time:

| seed | hops | cores that the servers got | slow pages | failed pages | past their deadline | miss ratio |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | made | 3.7 | 91% | 19% | 909 | 23% |
| 1 | given up | 3.7 | 17% | 0.6% | 23 | 27% |
| 2 | made | 5.5 | 0.01% | 0 | 107 | 17% |
| 2 | given up | 3.5 | 42% | 7.9% | 10 | 28% |

Only the first pair is a comparison. The price is in its last column: the backends take what the cell gives up.

## Where it stops

Fourteen servers on 4 cores fill them even unpooled, when 7% of pages are slow. Pooled, 62 to 74% are, and 7 to 8% fail. Taking
the queues' own delay off what a hop saves gave up all the hops that it may, and was no better: 62 to 84% slow, and 13% failed. The
pool was then a tenth of a profile, but a full machine has no tenth to give, and a page with one hop waits its turn for the
processor twice more. That change was not kept.

An earlier try, [phasing the hop in over 6 s](real-processes.md#cold-jvms), had shown nothing. It was measured while the listener
accepted one connection at a time, which hid everything else.

## A lull between turns

Since the cost is in waking for each message, `71dfaa9` let messages gather. An event loop that lost over a tenth of its time in the
middle of its turns slept up to 4 ms between them, and then read many at once. With cores to spare it never slept.

It helped when switched on and off within one run. But whole runs with a third of the cores taken showed no gain, and more failed
pages. It also slept past timers. `3ce3edb` took it back. The trial's figures were not kept, so these findings rest on that commit's message.
