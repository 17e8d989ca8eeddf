# When should a server train a dictionary?

## The problem

Under `scripts/overload`, a fleet of eight servers on three cores tipped just as its caches filled. Every backend of every server then trained a dictionary: 3.8 core-seconds in all,
on values that no dictionary could help. At a steady 4,800 pages a second, a window with training lost 6% of its pages. Training was not the only cause, since a fleet with zstd off tipped too.

## What changed

| change | what it did alone |
| --- | --- |
| The quick test packs the samples in runs of 32 KB, not all together | On slices of 512 KB of random text, like the lab's values, the old test let 2 of 30 sets through, and the new test none. The old test counted repeats that were too far apart for a dictionary to hold. |
| A training waits for 50 timers in a row, 10 ms apart, that are under 2 ms late. After 20 s it starts anyway. | Shown only by `TrainingTurnsTest`. It replaces a rest of one second after each training. |
| zstd's trainer runs at nice 10 | Read from `/proc`: Java's lowest priority is nice 0 with the JVM's usual options, nice 4 with `ThreadPriorityPolicy=1`, and nice 10 with `JavaPriority1_To_OSPriority=10`. |

**The fleet's highest rate was not measured again.** The machine was too busy to rank two fleets.

## What was rejected, on paper

- **Never training on a busy server.** Short values stay plain while a dictionary is on its way, so such a server would hold fewer entries and fetch more.
- **The whole training thread at a low priority.** A collection waits for every thread that is running Java code, so a starved trainer would hold up the pages. Only the native call runs there.
- **Nice 19.** The trainer maps and unmaps megabytes, under a lock that the loops' page faults may need.

The timers run on the thread that gave the last sample, if that is an event loop, and otherwise on the timer thread. The kernel favours a thread that mostly sleeps, so the timer thread may see less lateness than the pages do.

## Packing for space

With JSON values, eight servers at 1,000 pages a second each spent a sixth of their time in zstd once space was short. That comes on at once in the whole fleet, and three runs of four then had 2.6 to 3.4% slow pages, on a busy machine.

| tried within one fleet, four servers each | the loop's µs a page, without and with |
| --- | --- |
| A busy server leaves plain the values of a backend that has under one reuse for three fetches | 441, 437; 501, 496. No backend of that workload was so poor, so the rule never applied. |
| The hand spares entries that are in use and have had 20 uses, and a home entry is left plain after 8 hits, not 32 | 492, 482, with as much unpacking as before |

Neither was kept. Packing `ads` costs about 15 µs a fetch, and a fetch that it saves costs 60 to 100 µs here besides the backend's work. So it roughly pays, unless pages need that time now.
Packing for space therefore pauses while the loop is later than the gate's target, and the hand packs those entries afterwards. Its gain by itself has not been timed.
