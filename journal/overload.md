# A server that is short of processor time

Promise 5 says that every lookup ends by its deadline. The first release kept it only while the machine had cores to
spare. Four servers starting on four cores answered 31 pages late. Two servers on one core, offered three times what
they could carry, answered 22,870 late in 10 s and not one page in full.

All figures here are from a few pinned cores of a 32-core virtual machine whose other cores were busy. What one core
could carry moved between 800 and 1,400 pages a second from one quarter of an hour to the next.

## The wrong guess: cold code

The late pages came in a server's first seconds, so I expected interpreted code and class loading. Neither was it. After
the rehearsal, about 25 classes load under traffic, and the event loop took 353 ms of its first second of load and 417 ms
of its fourteenth. The server was not slow. It was briefly overloaded, because an empty cache misses twice as often while
every process on the machine compiles. A cold start is one case of overload, and had the same cure. The same four servers now have no late page in three runs, and 7 to 17% slow pages in their first 5 s, against 39%.

## Estimating the wait

The first release started each page as it read it. So the backlog was in the kernel, where a request has no age, and
`LoopLag` guessed that age from how late a timer ran. The guess was wrong both ways. It failed lookups after 333 ms of a
500 ms deadline on a server that had only paused, and under real overload it shed too little, too late.

## Measuring it

Reading is cheap, so now a loop reads everything at once and puts the connection in a `Line` (since renamed `AdmissionQueue`). Each turn starts new pages
for 2 ms. That does two things. Answers for pages in progress come before new pages, so a page that is started is finished. And
the backlog is ours, with its age known to within a turn, so a deadline loses exactly the time that the page waited.

| two pooled servers on one core, 10 s | offered a second | answered in full a second | late |
| --- | --- | --- | --- |
| `LoopLag` (d517d37) | 1,000 | 845 | 90 |
| `Line` (5f19801) | 1,000 | 827 | 0 |
| `LoopLag` | 3,000 | 0 | 22,870 |
| `Line` | 3,000 | 588 | 0 |

The fall to 588 was the price of refusing: each shed miss still got a gap in its reply, a listener and a second trip
through the loop. Its error is now written on the spot. [The curve since](#the-curve-at-040) is below.

Choices within it:

- **Hits first, then nothing.** A shed page still gets its hits, which are about a fifth of its cost. Only at 250 ms is it refused whole.
- **Two limits on the wait.** One limit must be long, to let a burst through, and then every page of a standing queue waits that long. So
  it is 150 ms, and 30 ms while pages are being shed, as in CoDel.
- **Oldest first.** Newest first would give the served pages less wait. But the engine reads the wait as its sign to skip the hop to a peer, and would see none.
- **A pipeline is not overload.** A connection that has used its slice rejoins at the back. With its old place, a bulk reader on an idle
  server would be refused. At first its deadlines restarted too, and the last of eight pipelined pages came at 706 ms. Now they count from the
  last read, and a connection that waited long may overrun its slice by a quarter of that wait.

## What the line cannot see

A starved loop also loses whole turns before it reads and after a timer is due. So an estimate came back after all, as [`Stalls`](deadlines.md): under chaos on four or five
cores it took 1,615 late pages in 12 runs to none. It differs from `LoopLag` in that it never refuses a miss, one pause does not move it, and its
`TIMEOUT` says what happened. At first it added to the usual margin, so that stalls of 1 to 10 ms made nearly every timeout early. Now the margin is the larger of the two.

The line also misses work that queues on a source's own threads. With a Redis backend and everything on one core, part of the excess ends as
`TIMEOUT` at the deadline rather than as a quick refusal.

## The compiler

With the optimising compiler on, as operators run it, a new server spends 8 more processor-seconds in its first minute. Four
such servers on four cores, with their load and backends, first 5 s:

| the compiler threads' nice value | slow pages | late pages |
| --- | --- | --- |
| 0 | 76%, 62% | 4, 19 |
| 5 | 35%, 35% | 0, 2 |
| 12 | 49%, 51% | 6, 39 |

The launcher uses 5. At 12 the quick compiler is probably starved too. I feared that a low-priority thread would hold up safepoints; the long ones
were all from zeroing the arena, before the port opens. `-XX:Tier3DelayOn=1` saved 7% of the first minute's processor time, in one run, and is not used.

A class-data archive took a start on two cores from 2.2 to 2.1 s (1.8 to 1.5 s with the quick compiler alone). Most of a start is the
rehearsal and its compiling. That did not pay for a file that must be rebuilt for each JVM and path.

## The curve at 0.4.0

Two pooled servers on one core, with `larkspur-quick`'s pages and about a third of lookups missing. Each row is three runs of
10 s, on a 32-core AMD EPYC virtual machine that was shared.

```sh
scripts/overload 2800 0 1-7
```

| pages offered a second | answered in full a second | longest page, of a 500 ms deadline |
| --- | --- | --- |
| 700 | 700, 700, 700 | 105, 106, 114 ms |
| 1,400 | 1,230, 1,320, 1,390 | 262, 294, 300 ms |
| 2,800 | 1,200, 1,280, 1,750 | 302, 401, 413 ms |
| 4,200 | 1,150, 1,300, 1,320 | 437, 460, 546 ms |

In the run with 546 ms, and in one at 2,800, the load itself fell behind.

## On a quiet machine, at 0.5.0

`scripts/chaos 1 4`, each seed on its own cores, at about `189efae`. No other promise was broken.

| cores | late pages, pool off | pool on |
| --- | --- | --- |
| 4 | 4, 7, 11, 0 | 80, 286, 47, 60 |
| 2 | 661, 1,392, 1,138, 434 | 688, 1,551, 1,001, 1,497 |

That is 495 and 8,362, so it is still missed. With 10 cores there were none. On 4 cores those listed were late by 0.1 to 0.45 s, in bursts on one server. The collector is not the cause: of 1,329 pauses in four more runs, none took 100 ms.
The serial collector, beside those, had 107 to 1,443 late pages against 95 to 174. A quarter of the servers' time went to compiling, since chaos restarts them all the time.
