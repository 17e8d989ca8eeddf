# Can a server finish compiling before it is ready?

## The problem

Several faults were traced one by one, and each ended at the compiler: a new server failed pages in its first second, a fleet's first surge had late pages, and
the highest rate of a fleet moved by a third between runs. So we printed each kind of thread's processor time beside every window.

A server was ready after 1.2 core-seconds of the optimising compiler, and its compilers then used 4.7 more under load. Until then a page cost 2.5 times as much.
Ten embedded servers on 4 cores were still spending 0.4 to 0.9 cores on compiling after two minutes. [Earlier work](cold-start.md) had tried a longer rehearsal, a rest,
and no speculation, but never all three at full strength.

## What was tried

One empty sidecar on one core got 1,500 pages a second of 50 keys from Redis, from the moment that it was ready. The machine was an EPYC virtual machine whose other
cores were busy, which about halved these cores' speed. Each row is one run unless it lists several. "Compiling" is core-seconds in the 15 or 20 s after `ready`.

| | first second's p99, ms | compiling | warm, cores |
| --- | --- | --- | --- |
| As it was | 95, 137 | 4.7 | 0.32 |
| Java 25 | 245, 185 | | |
| Java 25, with an ahead-of-time cache trained on this load | 83, 56, 31 | still 0.4 to 0.5 cores after 4 s | |
| Fewer loop optimisations, and shallower inlining | 204 | 4.2 | 0.33 |
| No profiling of branches and casts | 95 | 4.4 | 0.33 |
| No optimising compiler | 22 | 0.1 | **0.52** |
| Twice the rehearsal, with rests, no speculation, and the optimiser's thresholds at a fifth | 68 | 4.7 | 0.35 |
| Ten times the rehearsal, with rests for the compiler | 48 | 1.4 | 0.32 |
| That, and no speculation | 8 | 0.4 | 0.34 |
| Small pages: 1 act | 220 | 4.4 | 0.33 |
| Small pages: 8 acts, with rests | 145 | 1.9 | 0.35 |
| **Small pages: 8 acts, with rests, and no speculation** | **15** | 0.6 | 0.37 |

- **Pages are small**, of 1 to 9 keys. The JVM optimises a method after 5,000 calls, and the old rehearsal sent 2,000 requests. So nothing that runs once for a page or a connection was optimised.
- **It rests between acts.** The compiler runs at a low priority, so on one core a rehearsal that never rests starves it.
- **No speculation** (`PerMethodTrapLimit=0`) keeps the branches that the rehearsal did not take. Without it, the first real pages throw much of the code away.
  It costs a warm server about 5%. Two embedded fleets side by side in overload, with it and without, served the same within the noise.

Java 25's cache was not adopted. It holds classes and profiles but no compiled code, so the compiling still happens under load. It also needs a training run for each release.
It did cut the processor time of a start from about 8 s to 5.7 s in two runs of three. `TAILBLAME_JAVA_OPTS=-XX:AOTCache=FILE` works for anyone who wants that.

## What that cost

A start took 14 s on four cores, and 24 s on one, where it had taken 8 s. So the rehearsal stopped at 20 s, and `TAILBLAME_WARM_UP` changes that. Tests, `demo`, the audit and
`--chaos` run only the first act, as long as the old rehearsal. A restarted server is therefore away about 10 s longer.

An embedded server rehearses as long, but the JVM's options are the app's, so it speculates unless the app copies that option.

## On fleets

Five sidecars on 2 cores, side by side with five of the build before, under a load that rose to 3,500 pages a second in 40 s. This was the prototype with ten times the rehearsal.

| | slow pages in the ten windows | then offered 15,000: longest page |
| --- | --- | --- |
| Before | 18, 6, 1, 14, 36, 3, 0, 8, 14, 5% | 548 ms |
| After | 3, 1, 2, 0, 0, 0, 2, 0, 0, 0% | 331 ms |

In a fleet about a third of the optimised methods are still compiled after `ready`. They are the feeds' client, fleet homes, refreshing, reports and the backend's own client.
Only the Redis and HTTP clients are rehearsed, and HTTP's only briefly.

Eight servers on 3 cores do not finish in 20 s. With a backend of 280 ms, 175 of its 1,421 pages failed, against 433 before. With a limit of 70 s, none did.

## The same for half the price

On a shared machine, restarting servers took those core-seconds from the others. A profile of a start showed over half of it in the rehearsal's own 25,600 pages, which are five times the JVM's threshold.
Two of the JVM's rules explain why so many were needed. It raises its thresholds as its compiler's queue grows. And it drops a queued method that has gone unused for 50 ms, so our rests were probably emptying the queue, not working it off.

The rehearsal now adds a compiler directive, so that a thread which makes a method hot waits until it is compiled. The queue stays empty, and the later pages run on fast code. The directive is removed before any real page.
In an app's JVM it covers only tailblame and Netty, so that the app's other code never waits. That replaces the acts and `CompilerWait`.

One sidecar on one core, as above, but with 900 pages a second: the machine's other cores were so busy that these ran at about half speed. Figures are core-seconds, less the first touch of the heap, which took 0.1 to 4.4 s
on this virtual machine whatever the build. A turn has four pages, unless the row says otherwise.

| | to be ready | optimiser, in the next 8 s | first second's p99, ms |
| --- | --- | --- | --- |
| 8 acts of 800 turns, run to their end | 25.0 | 2.8 | 20 |
| The same, cut off at the 20 s limit | 15.8, 13.9 | 2.9, 3.0 | 74, 43 |
| 1 act | 12.9 | 2.0 | 221, and 159 pages failed |
| No directive, but options that turn both rules off; 600 turns | 20.0 | 2.8 | 91 |
| The directive, 400 turns | 9.1 | 3.4 | 47 |
| The directive, 1,400 turns | 9.8 | 1.7 | 50 |
| The directive, 400 turns, thresholds at a fifth for our code and Netty's | 13.8, 12.5, 7.5 | 1.4, 1.9, 1.0 | 48, 19, 27 |
| That, with the directive for our code alone | 10.7, 9.8 | 3.3, 2.9 | 31, 73 |
| The row before, with half the inlining | 9.3, 8.2 | 1.0, 0.8 | 41, 29 |
| **The directive, 1,400 turns of two pages, the optimiser's threshold at a fifth** | **12.9, 10.8, 11.1** | **0.4, 0.3, 0.4** | **22, 16, 23** |
| That, with no optimising of the code that loads classes | 11.2, 12.3 | 0.4, 0.5 | 18, 15 |
| Or with fewer loop optimisations | 10.4, 10.6 | 0.4, 0.4 | 35, 32 |

Half of what is left is the optimiser, which runs at a low priority. A start now uses about one core at a time. It is still dearer than 0.6.0's, which left that work for the first pages.

- **Turning the two rules off was a wrong guess.** The quick compiler's time tripled. Eight servers on 3 cores then compiled for two minutes under load, and served almost nothing meanwhile.
- **The lower threshold may cost hits.** In `versus` with 200 B values on two cores, it served 9 and 11% fewer pages in two sittings. Six pairs on one core showed no loss: five were within 2%. The machine was busy throughout, so this is open.
- **Half the inlining** saves a third of the optimiser's time. It was not taken, because it [once made a warm loop 8% busier](cold-start.md#the-minute-after-that-the-compiler-after-all).
- **A warm-up that is cut off is probably worse than before.** Eight servers on 3 slow cores, with a backend of 280 ms, failed 957 of 1,537 pages with a limit of 20 s, and 60 with 60 s. The limit is now 45 s, which needs about a third of a core at these speeds.

## Found on the way

A sidecar's first three collections under load each copied the 20 MB that its start had left alive. One full collection after the rehearsal moves that out of the way. In two fleets of three, side by side on full cores,
those pauses took 27 to 73 ms without it, and 9 to 35 ms with it and a larger `MetaspaceSize`.

About 25 optimised methods were thrown away at the first health probe, apparently by the classes that it loaded. The rehearsal now begins with a probe. That gain was not measured alone.

The Redis stand-in logged a warning for each connection that the client reset, about one a second. It also gave a key a new value each time, which a spot check reported as a broken feed once the rehearsal was long enough.

## 1,400 turns were too few

`StartAndStopTest` allows under 100 methods to be compiled in a ready server's first 3,000 pages. With 1,400 turns there were 114 to 159. The first guess was the Redis feed's timers, but a server with no such feed still compiled over 100.

| turns | optimised after | methods compiled, in two runs | the whole test |
| --- | --- | --- | --- |
| 1,400 | 1,000 calls | 114 to 159, in more runs | 19 to 22 s |
| 3,300 | 1,000 | 82, 89 | 22 s |
| **5,500** | 1,000 | 68, 69 | 24 s |
| 5,500 | 5,000 | 101, 91 | 26 s |
| 11,000 | 5,000 | 50, 48 | 34 s |

The warm-up now has 5,500 turns, which adds a few seconds to a start. The figures above, and the Black Friday runs, are with 1,400.

## What the compiler options cost

`versus` at 200 B had lost a quarter against 0.6.0. That run had no warm-up. These ran on a quiet 32-core EPYC, side by side on separate cores, at `9f1e3959`.
`versus` had `--values 200B --data 500MB --cores 3 --threads 6 --duration 1s`. The start is that of one sidecar on one core, which gets 1,500 pages a second as soon as it is ready.

| | `versus`, thousands of pages a second | with no warm-up | seconds to be ready | first second's p99, ms | failed pages |
| --- | --- | --- | --- | --- | --- |
| 0.6.0 | 66, 73, 72 | | 10.4 to 10.7 | 249, 308, 281, 242 | 273, 0, 650, 255 |
| **The shipped options** | 73 | 56 | 19.3 to 20.3 | 21, 26, 14, 40 | 0 |
| The usual optimiser's threshold | 71 | 59 | 18.9, 19.0 | 38, 26 | 0 |
| The usual trap limits | 81 | 61 | 18.6, 18.8 | 91, 129 | 0 |
| One trap for each method | 1.18, 1.42 and 1.01 times the shipped, in a noisier sitting | | 18.2 to 19.2 | 69, 70, 68, 77 | 0 |
| `InlineSmallCode=2500` | 1.04, 1.09 and 1.04 times | | 21.9, 22.2 | 45, 47 | 0 |

- **With its warm-up, a server is level with 0.6.0.** The lost quarter comes from skipping the warm-up, and neither option alone gives it back.
- **The lower threshold costs a warmed server nothing.** With no warm-up it doubles the compiling. On two cores, `demo` compiled for 19 µs a lookup, against 11 with the usual threshold and 9 with 0.6.0.
  Its first window's p99 was 136, 93 and 85 ms, in one run each.
- **No speculation costs a tenth or more of pure hits.** It stays, because it makes the first second three to five times as quick. On a busy machine, the same start failed no page with it,
  212 with one trap for each method, and 325 with the usual limits.

Fleets of eight on 3 cores told the same story, less clearly. Under `scripts/overload`, once each, the last window within the goal was at about 10,100 pages a second with the shipped options, 11,500 with the JVM's usual ones, and 12,000 with 0.6.0.
But each had bad windows before that. The worst lost 12% of its pages with the shipped options, 10% with the usual ones, and 41% with 0.6.0. Two more runs reached 6,000 pages a second in 35 s, while the host took time from the machine.
The shipped fleet had all but finished compiling by 35 and 40 s. With speculation that took until 50 to 80 s, and 0.6.0 never had a window within the goal.

One more pair, at `3be0226d`, ran `versus --data 1GB --duration 700ms` beside another benchmark. It gave 61,000 pages a second against 0.6.0's 63,800 at 200 B, 34,200 against 38,900 at 2 KB, and 7,300 against 7,100 at 20 KB. The ranges overlap.

## Can a start take 6 s?

Not by trimming. One sidecar on one core got 1,500 pages a second of 50 keys from Redis as soon as it was ready, and every value was checked. The machine had a load of 60 to 110 on 32 cores,
so these cores ran at about half speed, and one build's starts ranged from 27 to 40 core-seconds. Only runs that were side by side can be compared, and each pair ran once.

Of 33 core-seconds, the optimiser took 14 and the quick compiler 3. The JVM took about 6 to reach the first turn, with the first touch of the heap. The rest was the pages. In a start of 37 s, the last 4,000 turns took 6 s.

| change | core-seconds to be ready, without and with | first second's p99, ms | |
| --- | --- | --- | --- |
| No optimising of the code that loads classes | 31.4, 29.9 | 7, 8 | Kept. One method of the JDK's bytecode writer took 1.4 s. |
| A class-data archive | 31.4, 28.8 | 8, 28 | Dropped. Of that gain, 1.7 s was the kernel's, which varies by more. The archive takes 40 MB and 7 s to make, for each JDK and build. |
| Half the inlining | 27.0, 21.8 | 20, 12 | Dropped again, for its cost to a warm loop. |
| Fewer loop optimisations | 27.0, 25.9, one after the other | 20, 15 | Dropped: within the noise. |
| The optimiser's threshold at 2,500 | 27.0, 24.6, one after the other | 20, 14 | Dropped. The next second's p99 was 42 ms. |
| No waiting for the compiler in the first 1,500 turns | 31.8, 38.5 | 62, 21 | A wrong guess. On two cores it was ready in 28 s against 31. |
| 400 turns | 27.0, 15.3, one after the other | 20, 26 | Dropped. It left 1.2 core-seconds of compiling for the first 3 s, and the core was full. |

What shipped is the first row, and a rehearsal that is better aimed:

- **2,800 turns, not 5,500.** The late turns mostly served to bring the rare commands and HTTP to the quick compiler's threshold. Those now come twice as often, so there are as many of them.
- **One scrape of `/metrics`.** The first real scrape then took 0.09 to 0.17 core-seconds, against 0.24 to 0.61.
- **A store of 2 MB that fills and evicts.** A real cache's first fill used to compile the index's splitting and moving. In the one log that was read, only `Ranking.learn` was left of the store's code.

| the same runs, in order | core-seconds to be ready | first second's p99, ms | methods compiled in the first 3 s |
| --- | --- | --- | --- |
| Before | 26.6, 27.2, 40.0, 28.1, 29.7 | 9, 13, 31, 12, 20 | 121, 115, 100, 99, 117 |
| After | 27.0, 33.9, 22.4 | 10, 50, 32 | 87, 102, 89 |

No page failed. One more pair ran side by side once the machine was quiet: 23.9 core-seconds before and 25.9 after, with a p99 of 6 and 8 ms, and 117 and 96 methods.
So the start is not shown to be shorter, since the scrape and the store use what the turns saved. Nor can the first second be ranked.
Overlapping the rehearsal with the recovery of a cache was not tried. A start of 6 s needs less code on a page's path, or a JVM that keeps compiled code.

## Several optimisers

The shorter rehearsal stays. On one core, beside 0.8.0, it was ready in 24.3 s against 19.5, and its first three seconds had a p99 of 4, 6 and 6 ms against 9, 31 and 7. The time has gone to HTTP and to more code, and not to those changes: [5,500 turns took as long](#can-a-start-take-6-s).

The optimiser's 9 s are spread over 2,500 methods, none of which takes 0.2 s. These all came within the noise of 2 s, side by side on one core each: a class-data archive, no first touch of the heap, a heap of 256 MB, glibc's usual settings, and higher thresholds for the JDK's own classes.

What did help is other cores. Waiting for each method had left them idle. One run each, on four cores of a busy machine, with the load above:

| | seconds to be ready | core-seconds | first second's p99, ms | methods compiled in 3 s |
| --- | --- | --- | --- | --- |
| One optimiser, and every turn waits | 16.0 | 22.2 | 1 | 71 |
| That, with 1,200 turns | 14.0 | 19.0 | 1 | 99 |
| Four optimisers, and the last 400 turns wait | 11.0 | 27.9 | 2 | 90 |
| That, with the JVM's back-off for long queues turned off | 9.3 | 24.6 | 3 | 61 |
| **The JVM's own two optimisers, and the last 800 turns wait** | **8.1** | 19.9 | 1 | 66 |
| Three optimisers, in four variants | 7.8 to 10.2 | 20 to 26 | 2 to 9 | 71 to 87 |
| No wait, and 800 turns | 5.0 | 12.9 | 3 | 598 |

Taking turns with 0.8.0 on four cores, what shipped was ready in 10.5, 9.6 and 10.5 s, against 16.2, 16.2 and 16.1. The first second's p99 was 2 to 3 ms, against 1 to 4. On one core it took 22.9 and 23.1 s, against 17.6 and 19.2.

The last row meets 6 s, but only because spare cores then compile for 3 core-seconds. On one core, the same start had a p99 of 38 to 208 ms, and failed up to 370 pages. A start cannot know that its cores will stay free, so it was not chosen.
The JVM now picks the number of compiler threads, since it knows a container's quota. `bench` still gives its servers one optimiser, since they share their cores.

## After a crash

When all 18 servers of a fleet crashed, none opened its port for 26 s, and 61% of pages were slow. With a limit of 2 s that was 33%, with no late page. One run each. So 2 s is the default after a crash. Asking the peers whether any is serving would be finer, but a server does not yet know them when it warms up. One crashed server among healthy peers was not measured.

A pooled sidecar [now does ask](warming-in-the-fleet.md), so the 2 s are left only for the others.

## Rehearsing the disk

On [forty machines](disks-at-scale.md), most of `worst-friday`'s slow pages came in the first seconds of servers that had just returned. A log of one such server showed about 1,100 methods optimised after `ready`. By size, a quarter were the disk's and its cipher's. We nearly left it at that, since the rest were spread thin.

So a server with a disk now gives each rehearsed engine a disk of 4 MB, in a temporary file that is deleted as soon as it is open. One fleet ran both builds side by side, on machines of 4 cores, and every server was restarted once under load.
Each figure is the median server's, in its first 10 s or so after `ready`.

| | servers | seconds to be ready | pages over 134 ms | failed pages | compiling in 5 s, core-seconds |
| --- | --- | --- | --- | --- | --- |
| After a power cut, at 450 pages a second each | 12 | 9.9 | 1,240 | 372 | 3.5 |
| **With a rehearsed disk** | 10 | 12.4 | **371** | 94 | 2.3 |
| Six compiler threads, and no such disk | 9 | 10.7 | 1,212 | 565 | 3.8 |
| Six compiler threads, and the disk | 9 | 11.5 | 692 | 149 | 2.9 |
| After a crash, at 300 pages a second each | 21 | 6.0 | 289 | 64 | 4.9 |
| **With a rehearsed disk** | 19 | 6.9 | **89** | 0 | 4.1 |

That is more than a quarter. The likely reason is that the JDK's AES-GCM uses the processor's instructions only once it has been optimised. More compiler threads gained nothing.
Servers in several cells, packing with a dictionary, and the first real scrapes are still compiled under load.
