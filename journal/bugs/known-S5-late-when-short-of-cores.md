# Pages end past their deadline when a core is shared

**Found by** an independent, model-run check of clients' records, from the project's own records.

**Showed as** 654 of 5,965 pages over 600 ms, the longest 1,205 ms, at a server that shared one core with ten busy processes.

**Cause.** A miss is failed by the event loop that began it. A loop with a tenth of a core is away for longer than the margin.

**Open.** A process that is not running cannot answer, but that is not the whole cause. Beside the same ten processes, a program that only keeps a timer was never over 25 ms late, even with 1 ms of work at each tick. It asks for less than its eleventh of the core. The server asks for more, and its loop shares that eleventh with its own fetch threads, compiler and collector. On a busy machine, 71 to 925 of about 5,970 pages were late in three runs before the latest changes, and 224 to 1,841 in six runs after. The machine grew busier meanwhile, but in each of two alternating pairs the later build was the worse.

Later, side by side on a busier machine, 0.5.0 had 1,813 and 2,840 late pages, 0.6.0 had 2,975 and 3,564, and with [the mends for surges](known-S6-overloaded-cell.md) 3,136, 3,299 and 2,634. So it is probably worse than 0.5.0.
With cores to spare, this load took 0.37 of a core in 0.5.0 and 0.46 in 0.6.0, where the server is left 0.09. Of the difference, four tenths were the compiler and a tenth the thread that watches where a backend's address leads.
A third was the loop, which woke for every waiting miss and now wakes once for all; that was not measured again. Each of four loops ran for 1% of the time.

**Tried and failed.** [Shedding sooner](stalling-loop-keeps-its-queue.md) is within the noise: 558 to 1,841 with it, and 1,706 to 2,053 without, in three alternating pairs.

**Cost.** None.

**Test.** `OpenBugsTest.aMissEndsByItsDeadlineWhileItsLoopHasNoCore`, expected to fail.

**Since [the gate](../processor-gate.md)** replaced the earlier rules for shedding: 511 of 5,979 pages were late, beside 444 for 0.6.0, in one run each.

**Since the [longer warm-up](../warm-up.md)**: 125 of 5,972 pages were late, beside 114 just before it. On a busier machine 286 were, and a process that only kept a timer on the same core was once 249 ms late, which would make a page late too. The longest page was 1,200 ms late, so that is only a part. A server that was told that it had one core, and so had one loop, had 25 late pages, the longest taking 718 ms.

**In 0.7.0**: 981 and 350 of about 5,965 pages were late in two runs, the longest taking 1.4 s. Other work also used the core. A process that only kept a timer there was never 50 ms late.

**Since 0.7.0**, on a busy machine: 908 and 375 of 5,966 pages were late, the longest taking 2.1 s and 0.9 s. Just before [the excess got its hits again](sidecar-refuses-hits-with-misses.md), 487 of 5,975 were.
A sidecar has no [thread for deadlines](busy-timer-makes-callbacks-late.md), since only a connection's event loop can write its reply.

**Since the peers have [a loop of their own](../loops.md#what-it-gains)**: 2,469 and 402 of about 5,900 pages were late, beside 2,685 just before.
