# A cache that outlives a crash

## The problem

A server's cache outlived a [clean stop](reattach.md), but a crash or any new release emptied it. In `lean-crash`, where all 18 servers are killed for a second, 5 of 12 windows
were then over the goal, and 24% of the minute's pages were slow. No allocator can mend that: one backend needs 16 s at its ceiling to refill its keys. The entries were in shared memory all along.

What a stop did, and a kill cannot, was to write down four things from the heap: where each segment belongs, each feed's position, the changes to groups, and the drops. It also checksummed the arena.

## The store

| option | why not, or why |
| --- | --- |
| Checkpoint the heap's tables now and then | The arena moves on between checkpoints, and entries move whenever a neighbour goes. An old table points at the wrong bytes. Not built. |
| An undo or redo log for each call | Every store would write twice, and nothing would guard against a wild write by a JVM that is about to crash. Not built. |
| Scan the slabs, and build a new index | It loses the use counts and ghosts, which are all that eviction knows. It also needs tombstones, or a removed entry would come back. Not built. |
| **Keep the index as the authority, and check it against the entries** | Chosen. |

The deciding thought was that a kill is only a reader that never leaves. Writers already keep the index right at every instant, for readers that take no lock. So the next process needs only what those
readers get from the heap: a word for each segment that names its owner, and each index's number of buckets. A slab's length follows from the index. A store therefore writes nothing extra unless it takes a segment.

Each entry gained a checksum, so its header went from 12 to 16 bytes. The stamp is mixed in after the CRC, so that a change or a drop rewrites two words and reads no value. A kill between those two costs that entry.
Small entries have 18 spare bits in their lengths, which could have held a shorter checksum. I left that, since it would have put a branch in every hit.

A clean stop now only freezes the partitions. The trailer, its parser and the restamping at a stop are gone.

## The proof of freshness

`Proof` is the feed's position, the instant before which no entry is renewed, and the verdict. It is replaced, with one word's write, each time that the feed's state is published.
The next process restamps the entries, as the stop used to. A second tier can use the same record, since it needs nothing of the store but a `Note`.

**Groups** were the hard part, since a change to a group touches no entry.

- Keeping the table of groups in shared memory would take up to 8 MB a backend, and there are 4 MB for all of them.
- A small table of times by hash fills in 16 s at 500 groups a second, and then ends every entry.
- So changes go in a log. Once it has a thousand, a pass writes them into the stamps at 16,000 entries a tick, and the log is cut. If the log has no room, the proof covers no older entry until a pass has made up for it.

A pass could miss an entry in two ways that I had not first seen. Packing moves an entry to a slab that the pass has done, and a late arrival can be older than a change that has been passed. Both now take the pass's stamp as they are written.

## Drops, when every server crashes

A drop is confirmed once its frame has left, and no peer need have read it. Each drop is now in a note before that. But the note is not enough. A server that restarts first would meet one peer, take itself to be up to date, and
serve the dropped value until the dropping server was back. An empty cache never had that fault, so recovery would have added a wrong answer.

| option | |
| --- | --- |
| Confirm a drop only once a peer has noted it | Every drop waits for a round trip, and a third server may still meet neither of the two. |
| Wait for every peer after any crash | One dead machine would then cost each crashed server its cache. |
| **Wait for every peer, unless one has lived through the crash** | Chosen. A running server knows all that the fleet would have known with no crash. |

Meanwhile the kept entries are misses, and not a closed port. I first meant to hide them only from reads. But a change in the feed gives its entry a last lease from the feed's evidence, and a peer would have been given the feed's position.
So the feed's state itself renews no kept entry until the roll call ends.

## Copies, clocks and crash loops

The old seal was the time of the file's last change, written at the stop. Writes through a mapping leave that time alone, unless they take a page fault. So every page is now faulted in by a read at the start, and the seal holds for as long as the process runs.
It is compared for equality to the nanosecond. The old slack of 50 ms would have let through a copy, a drop, a kill and a restore in quick succession.

Nothing can tell whether a cache caused a crash. Discarding it after one more crash would empty a fleet that is killed twice for another reason, which costs far more than one more restart. So it takes two processes in a row, each dead within ten minutes.
The drops are kept even then, since peers may not have them.

## What it costs

All times are from three cores of a virtual machine whose load average was 30 to 90, so they are slow and noisy. Old and new builds ran alternately, with the cache in shared memory.

| processor time | before | after |
| --- | --- | --- |
| A hit through the engine, both builds in one JVM, four runs | 407, 403, 382, 445 ns | 396, 414, 380, 451 ns |
| Storing 100 B, median and range of nine runs | 2,036 ns (1,351 to 2,594) | 1,833 ns (1,095 to 2,293) |
| Storing 2 KB | 1,586 ns (1,453 to 2,426) | 1,667 ns (1,196 to 2,233) |
| Storing 20 KB | 3,301 ns (2,740 to 4,316) | 3,821 ns (3,053 to 4,782) |

In separate JVMs a hit took 329 to 607 ns before, and 266 to 669 ns after, which showed only the noise. The checksum costs a large value about a sixth more.

| recovery: mapping, checking and restamping | three runs |
| --- | --- |
| 32 GB, with 1.66 million values of 20 KB | 3.2, 2.6 and 2.4 s |
| 2 GB, with 14.4 million values of 100 B | 2.4, 2.6 and 2.2 s |

The second was 3.4, 2.6 and 3.1 s before entries were looked up 64 at a time, with no key on the heap. I had expected several times that gain. At this rate, 32 GB of 100 B values would take about 40 s on three cores.

## What it gains

`lean-crash` with `crash_servers`, in simulation, where 0.8.0 had 5 windows over the goal and 24% slow pages:

| seed | windows over, of 12 | slow pages | slow pages among those of the 5 s from when servers are ready |
| --- | --- | --- | --- |
| 1 | 1 | 3.4% | about 5.6% |
| 2 | 1 | 3.3% | about 4.1% |
| 3 | 1 | 3.3% | about 4.0% |

The one window has the crash in it, and 1.75 s in which no server takes pages. No later window is over. But a window that began at the instant of readiness would be, so the aim of none is not quite met.
Those slow pages all come in the first 0.75 s. The likely cause is that every hot key which changed meanwhile must be fetched at once, from lean backends. Fetching those while the server waits for its peers might mend it, and was not tried.

## What the simulator hid

The first run still had 1.5 s of failed pages after the servers were ready. The simulator gave pages to servers that had not yet caught up, when no server was ready. Those missed on 55 to 69% of lookups, and filled the backends' queues.
A real server has not opened its port at that point, so the simulated one now refuses pages too. That alone took seed 1 from 4.3% slow pages to 3.4%.

## How it was tested

- `KilledStoreTest` kills a store between any two of its accesses to memory, and sometimes kills the recovery too. Each entry and note must then be as it was before the call or after.
- `CellSimulationTest` does the same to whole servers, among its other faults.
- `KilledServersTest` sends SIGKILL to real servers, alone and all at once, under reads, writes and drops. A run of 300 kills had 179 recoveries and 88 discards for crashing again. It had 237,053 confirmed drops, and no wrong value among 1.2 million.
- `KeptLayoutTest` takes up a recorded image of layout 1. The image has no dictionary and no packed value.

With the roll call switched off, 6 of the 9 cases of `FleetCrashTest` fail. The other tests also fail without the repair of the index, or without the log of groups.
