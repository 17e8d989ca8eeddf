# What a page costs at a few hundred a second

Flat out, a page of hits takes 40 µs. In a fleet a server sees 75 to 300 pages a second, a third of whose lookups miss, and
each took 3 ms. The profile is flat: 30% kernel, and no Java method over 3%. A server wakes about 27 times a page, mostly
once for each answer from a backend or peer, and each time the processor's caches are cold.

Runs one after another differed by a quarter with no change at all. So each variant below was one of four pooled servers in
the same fleet, at 75 pages a second each, with the quick compiler and the serial collector. Four alike were within 3%.

| variant | processor time against its neighbour |
| --- | --- |
| timers on the event loop, not a thread of their own | -3%; kept |
| four event loops, not one | +28%; so the default is now at most four, and was one a core |
| G1 | +3% |
| ZGC | +15% |
| huge pages for the heap and code | 0 |
| Netty's pooled allocator, with no leak or access checks | 0 |
| a young generation of 3 or 8 MB, not 32 | -1% |
| deeper inlining in the quick compiler | +1% |
| the optimising compiler, after 30 s | -25% on the event loop, and about 0 in all while it still compiles |
| a nap of 0.5, 1 or 2 ms after each turn, to gather wake-ups | -5%, -11%, -17% |

I expected most from the nap. At 1 ms it cut wake-ups from 1,730 to 850 a second, but saved only a ninth, and added 4 ms to the
median page. So the cost is in handling each message and not in being woken for it, and only fewer messages will lower it.
