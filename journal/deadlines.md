# Why were pages late under chaos?

## The problem

The campaign at e0f34d4 had 2,019 late pages in 6 runs of 40, and forgave 10,390 more because the driver had not looked in
time. Each late run began in a write storm, so the storm was blamed, and the plan was to move its writer to another machine.
That would have changed the test and left the server as it was.

## Where the processor time went

Seed 10, pooled, on 8 cores. The figures are cores, from the kernel's counts for each thread, a second at a time.

| | calm | in a storm | why |
| --- | --- | --- | --- |
| Servers' event loops | 2.0 | 2.1 | 1.3 ms a page: the lab runs them on the quick compiler, and they wake for each answer |
| Servers' feed threads | 0.03 | 0.55 | about 1 µs a change, in each of six servers |
| Backends | 0.55 | 1.2 | a frame each way and a system call for each write |
| The driver's load threads | 0.5 | 1.2 | the checker; see below |
| The driver's writer | 0.02 | 0.2 | |
| The proxies | 0.65 | 0.5 | |
| A JVM that is starting | | 1.3 each | |

So the first guess was wrong. The machine is over half full with no storm, and the servers' part in a storm was the small one.
Lateness came when a storm, a restart or two and a hung backend met.

The driver's lag was a bug of the checker's. It kept a list of each key's writes, and a read walked back to its version. In a
storm the hottest key is written 2,000 times a second and may lawfully be 1.5 s old, so the commonest reads were the longest walks.
The history is now searched, and a storm's writes travel in one frame for each backend and step: the same keys at the same times.

## What a change costs

`micro storm` on two 8-core virtual machines, with the last row on a shared 32-core one. Nanoseconds of processor time a write, with
a million entries:

| | server, skewed writes | server, even writes | relay, skewed | relay, even |
| --- | --- | --- | --- | --- |
| Before | 810, 936 | 1,111, 1,260 | 341, 370 | 307, 354 |
| Repeats left out of answers | 484, 586 | 1,020, 1,110 | 401, 463 | 552, 594 |
| And entries loaded 32 at a time | 389 | 819 | 405 | 629 |

Leaving out repeats is a trade. The log pays for a hash table, which makes a relay dearer, and by two thirds when nothing repeats. But
this relay has one reader, and a real one has dozens, each of which saves. The table loses keys on a collision, which is safe, since a
repeat is harmless. Removing the *earlier* entry instead, as log compaction does, was rejected on paper: an answer that is cut short
would then miss a change that lies inside its range.

## What made a page late

With the lab cheaper, 8 cores seldom showed a late page, so the same runs were squeezed onto 3 to 6. A probe thread timed each
server's loop, read its scheduling counts, and took its stack while it stalled. Taking a stack lengthens a stall, so later runs took none.
One late spell, on 6 cores:

| when | what |
| --- | --- |
| 0 ms | A server that restarted 2 s ago, in a storm, while two controllers start. A collection takes 37 ms. |
| 230 ms | A turn of its loop takes 81 ms: 16 running, 68 waiting for a core. |
| 280 to 535 ms | The next takes 257 ms: 54 running, 177 waiting. It is accepting clients, and zeroing a new buffer. |
| 500 to 1,200 ms | 122 pages end after 540 to 880 ms. Some timed out during that turn, and some were not read until after it. |

Three things followed.

1. **A waiting page held far more memory than its reply.** By far the commonest stack was `Unsafe.setMemory`: behind a hung backend
   Netty kept adding chunks of megabytes, and zeroed each on the loop. A waiting page now keeps an exact copy.
2. **The lab's servers ran with Netty's leak detector on**, which real ones do not.
3. **A starved loop loses time that it cannot see.** It knows how long a page waited after it was read. It does not know how long the page
   lay in the kernel, or how late the deadline's timer will run. A margin of 50 ms covers neither when a turn takes 100.

The collector was a suspect and is a small part: the longest pause seen was 68 ms, on too few cores. Stalls were about three quarters
waiting for a core.

## A margin that follows the stalls

A page meets three turns of its loop: to be accepted, to be read, and to be failed. So a miss fails earlier by three times a recent stall, but
keeps at least half its deadline. The first version here used the longest stall of the last 2 s, and had 57 late pages in 15 squeezed runs, before
waiting pages were made smaller. But then one pause would fail lookups early on a healthy machine, which an earlier estimate of lag
was suspected of. So it uses the *second* longest.

Pooled runs of 40 s, each pair on one machine with one seed, all with the loop's line and shedding already in:

| cores | runs | fixed margin: late pages (runs) | longest | following margin: late pages (runs) | longest |
| --- | --- | --- | --- | --- | --- |
| 4 or 5 | 12 | 1,615 (8) | 855 ms | 0 | 597 ms |
| 3 | 3 | 1,310 (3) | 978 ms | 82 (3) | 895 ms |

On 4 or 5 cores it failed no more pages: 14.2% against 14.6%. On 3 it failed 21% against 14%. What remains is the first
long stall after a calm, which nothing foretells. No server can answer while it has no core.

Adding three stalls to the usual margin had a fault: stalls of a few milliseconds, which that margin covers, made nearly every
timeout early. Since 99213aa the margin is the larger of a tenth of the deadline and four stalls. With a deadline of 500 ms that is
narrower than before for stalls under 50 ms, and wider above. The table is from before that change.

At c699a20, full runs on 4 cores had late pages, so the narrower margin was suspected. Seeds 1 to 4 ran pooled on two machines,
each with the old margin and the new side by side, on 4 cores each. One run did not start, since its twin took one of its ports;
the twin had 11 late pages.

| margin | late pages in seven runs | in all | longest |
| --- | --- | --- | --- |
| The larger of a tenth and four stalls | 275, 51, 0, 18, 0, 1, 0 | 345 | 857 ms |
| A tenth and three stalls | 9, 23, 0, 81, 152, 0, 0 | 265 | 814 ms |

Each machine favoured a different one, so this shows no difference, and neither margin is enough there. The three late spells that
were examined came with a write storm, or a paused backend, and with a killed server. Their stalls were not measured.

## Measuring instead of guessing

Four stalls also failed lookups that would have been answered: the audit had timeouts after 0.3 s, from stalls of 50 ms, on a healthy fleet.
But two of a page's three turns are over by the time it starts, so they need no forecast. The kernel knows when a socket last received
data, accepted or not. The driver already asked it (see below), and now the sidecar does: a deadline counts from then, and the margin is
two stalls, for the timer alone. That also covers what no forecast could, the first stall after a calm, if the page lay through it.

Pooled runs on 4 cores, seeds 1 to 12, two to a machine (properties at fec80d5):

| a deadline counts from | margin | late pages (runs) | longest | failed pages |
| --- | --- | --- | --- | --- |
| the read | four stalls | 256 (6) | 844 ms | 27.9% |
| the kernel's time | four stalls | 96 (3) | 813 ms | 28.7% |
| the kernel's time | two stalls | 99 (3) | 734 ms | 27.8% |

Asking is a system call, so it is skipped while the probe shows the loop to be prompt. Only 250 ms counts. Without that, every page that lay
through a long pause would be refused, though it is late either way and a value is worth more.

Late pages remain on 4 cores. In five such runs the servers logged each stall over 100 ms. Apart from pauses, those lasted up to 335 ms, with the loop
running for a fifth of that, and the collector for up to 67 ms. Most pages that a server itself saw end late had hardly waited to start:
their timers were late.

## Forgiving nothing

The driver's lag had been excused: a page was late only if the driver had looked after the deadline and found nothing. That hid
exactly the pages in question, since the driver lags when the servers do. A driver that never lags cannot be promised on a shared
machine. But the kernel knows when a socket last received data, and a connection carries one page. So a reply that looks late is timed
by `TCP_INFO`, rounded against the server. The allowance for a healed server's backlog went too, now that a loop sheds its backlog. The rule is the first one again.

Before these mends, on the same machines, four of the six bad runs were repeated. They had 1 late page and 65 forgiven, against the campaign's
2,019. These machines were less busy than the campaign's, so a clean campaign alone would prove little, which is why the runs on fewer cores matter more.
Seed 10 on 4 cores that other builds shared had 5,693 late pages and 16,617 forgiven.

## A crowd of TLS clients

The audit found late pages when 500 TLS clients connected at once to a server on one core. Each handshake took milliseconds of the loop,
ahead of its timers. Since c8b7a77 every listening port queues that work for one thread. Dialled links still do their own, so that a feed
does not wait behind clients. Netty keeps all that a connection sends while it is in the queue, so that is capped at 128 KB.

A server that had run for 6 s on one core of a shared machine, over loopback, with a P-256 key and a deadline of 500 ms. Forty connections asked
for a page at a time, half of them from a hung backend, while new clients connected over 1 s. Each figure is a run.

| new clients | build | late pages on the forty | longest, ms | slowest new connection, s | new connections lost |
| --- | --- | --- | --- | --- | --- |
| 500, no TLS | before | 0 | 478 | 0.03 | 0 |
| 500 | before | 98, 126, 122 | 3,302, 4,385, 2,937 | 5.3, 5.1, 4.2 | 0 |
| 500 | after | 0, 0, 0 | 468, 489, 464 | 6.2, 5.5, 4.4 | 0 |
| 1,500 | before | 89, 160 | 5,193, 5,204 | 12.8, 13.1 | 0 |
| 1,500 | after | 0, 0, 1, 27, 2, 12, 0 | 467 to 753 | 10 | 92 to 585 |

The first run of each row, and the second with 500, watched the forty for 6 s, and the rest for 16 s. Four earlier runs lost their output.

So three times the crowd is more than one core takes. Netty closes a connection whose handshake is not done in 10 s, and those that used to wait
unaccepted now wait on that clock. A few pages are still late. Of the three late spells that were timed, two came as those connections were closed,
and one as they were accepted. Their stalls were not measured. New connections' first pages also looked late with 1,500, but in those
sampled the client's own core was busy for all of the time.

## Shedding sooner when the loop stalls

On 2 and 4 cores pages were still late. So each server logged, for every reply that left over 590 ms after its request arrived, how long it
had lain unread and how long in the queue, and the JVM logged its safepoints. The cores were shared with other work (load average 100 to 200 on 32),
which is far harsher than the same cores left alone. Three causes showed:

1. **Most late pages had spent over 250 ms in the queue.** It refuses a page that has waited that long, but looks only once a turn, and a starved turn takes
   100 to 300 ms. The queue now takes the forecast of stalls from that limit. A loop that stalls for 125 ms leaves nothing for its next turn.
2. **Java 17 stops every thread once a second** to tidy up, and each waited up to 180 ms for the last to get a core. It is now once a minute.
3. **Only 250 ms of the time unread counted.** A page that lay for 400 ms got 200 more to fetch, and was late when it need not have been. All of
   it now counts, unless it is past every deadline already. This is in all three rows below, and was not measured alone.

Three pooled chaos runs on 2 cores. Each had two servers of each kind, so that they met the same machine. Pages that a server saw end late, but for those that lay through a pause:

| | seed 1 | seed 2 | seed 3 | all | safepoints over 50 ms |
| --- | --- | --- | --- | --- | --- |
| Before | 2,560 | 1,223 | 7,622 | 11,405 | 155 |
| No safepoint each second | 756 | 744 | 7,701 | 9,201 | 80 |
| And shedding sooner | 229 | 362 | 2,613 | 3,204 | 80 |

Servers of one kind differed by up to ten times, so the middle row's late pages prove little. Of those that remain, most were refused outright, and late even so: reading a turn's
requests and writing their errors took over 600 ms. The rest were misses whose timer ran late.

The queue and the forecast are now one rule with one input, and I removed neither: the forecast is what gained here, and each of the queue's limits answers a case in `AdmissionQueueTest`.

That first rule was too eager: after two stalls it refused a burst that the server could have worked off. Now the forecast counts only once shedding
has begun. That gives back some of the gain. In two more runs of the same kind, the servers saw 5,979 late pages with neither rule, 690 with the eager one,
and 2,415 with this one, 2,191 of them on one server.

The aim of no late page was **missed**. `scripts/chaos 1 2` ran beside 0.4.0's own, each on its own cores of the busy machine. Late pages with the pool off, and on:

| cores | | seed 1 | seed 2 | all | pages with a failed lookup |
| --- | --- | --- | --- | --- | --- |
| 4 | 0.4.0 | 83, 442 | 10, 80 | 615 | 30 to 72% |
| 4 | now | 451, 743 | 34, 373 | 1,601 | 31 to 94% |
| 2 | 0.4.0 | 985, 4,441 | 215, 672 | 6,313 | 38 to 82% |
| 2 | now | 1,897, 2,506 | 374, 1,129 | 5,906 | 56 to 85% |

No other promise was broken. The two are not alike: each release deals its own faults, and 0.4.0's bench has only the quick compiler. In the one run that I looked at,
the compiler took 22 µs a lookup while the servers had 1.3 cores between them. It is the next thing to try.
