# When a server should work in ticks

Ticks are now [short while most cores are idle](hops-and-ticks.md#the-ticks).

## The problem

[The hub](hubs.md) took a lookup from 28 to 17 µs, but raised p50 by 5 ms where 3 were allowed. Ten servers on 4 cores held no higher a rate than 0.4.0's, and embedded
servers held half that of Caffeine with memcached. A server still woke about four times a page.

All runs here are `peak.yaml` with 20 servers and half its keys, on 16 virtual cores of a Xeon whose other cores were busy. The same build took from 13 to 19 µs from one quarter of an
hour to the next, so runs one after another say little. Where it could be done, variants ran **in one fleet**, five servers each, and the figure is the median share of a core that a
server took, without its compiler. Twins then agree to within 3%.

## What a waking costs

A pointer chase over 2,000 cache lines takes 8 ns a line when it is repeated at once, 17 after a sleep of 0.1 ms, and 58 after 1 ms. Over 256 MB it takes 270. So a server pays
about 60 ns for every line of code and data that it touches after each sleep, and a profile of it is flat: no method has 3%, copying aside.

That suggested sleeping where no socket can wake the loop, and taking all that has come in one turn. `Ticker` does that.

## What ticks gain, and what they cost

| a server's tick, in one fleet | none | 1 ms | 1.5 ms | 3 ms |
| --- | --- | --- | --- | --- |
| wakings a second | 1,615 | 923 | 635 | 328 |
| % of a core | 21.1 | 18.3 | 17.1 | 15.1 |

I had expected half. But at one waking a page, seven tenths of the cost is still there: it goes with keys and bytes, not with wakings.

| whole fleets | hub's tick | servers' tick | p50, ms | the hub's extra, % of a core |
| --- | --- | --- | --- | --- |
| 0.4.0 | | | 4.6, 4.9 | |
| | 0.7 ms | none | 6.6 | 45 |
| Chosen at first, [wrongly](#forty-servers-showed-the-choice-to-be-wrong) | 1 ms | none | 7.7 | 42 |
| | 0.5 ms | 1 ms | 8.8 | 57 |
| In step (below) | 1.25 ms | 1.25 ms | 10.6 | 42 |
| As it was | 2.5 ms | none | 12.0 | 29 |
| | 1 ms | 2 ms | 11.8, 12.3, 13.3 | 35 |
| | 1.5 ms | 3 ms | 15.7 | 21 |
| | 2 ms | 4 ms | 19.7 | 26 |

A miss that is fetched meets four servers' ticks and two of the hub's, and a page waits for its slowest. So p50 rises by about 2.3 times the one and 2.6 times the other, and **each millisecond of p50 buys about 5%
of processor time**, whichever tick it is spent on. No setting meets both a third of the time and 3 ms.

**Ticking in step lost.** With servers waking on multiples of the wall clock and the hub half way between, a hop should take one tick exactly, and p50 rise by 3 ms. It rose by 6: twenty servers that wake
at once on sixteen cores queue, and miss the hub's turn. It would also have flattered any run on one machine.

## The choice: only as long as cores are scarce

A tick saves time that someone else can use. A loop with a core of its own gains no capacity from it, since its turns lengthen by themselves as load rises. So the signal is how long the loop waits for a core, which Linux
counts. Under a fifth of its running time it does not tick, and at seven tenths it ticks every 4 ms. A hub started at 1 ms and went to 2.5.

Ten servers on 4 cores, with the rate rising from 3,000 to 14,600 pages a second in 80 s, two fleets at a time:

| | windows over the goal, of 16 | first at, pages a second |
| --- | --- | --- |
| No ticks, hub 1 ms | 8 | 7,100 |
| 2 ms, hub 1 ms | 9 | 7,800 |
| 4 ms, hub 2 ms | 2 | 12,300 |
| 0.4.0, beside that one | 6 | 4,900, once; then 8,600 |
| By scarcity, four runs | 11, 12, 2, 2 | 6,400, 4,100, 4,900 and 7,100. The last two had 20% idle at 13,800. |

The first two of the four ran together and the last two together, a quarter of an hour apart, and I found no cause in the servers for the difference. In the runs with short ticks p99 was 500 ms while p50 was
15. I take that for the hub: it gets a fair share of the cores, needs two, and sheds its own pages while it echoes probes promptly. It now says in its echo that it is full.

Ticks would crush a client that sends plain hits one after another, so a server ticks only if it sends four requests to peers for each reply that needed none.

At twelve servers with cores to spare, side by side, the hub at 1 ms took 17.9 µs and the mesh 21.6, with p50 of 7.7 and 6.0 ms. So the hub still pays in a small cell.

## Embedded: one thread a miss

`allOf` gives each future a dependent, so each miss was handed to a thread of its backend's, in case the callback blocked. That was eight wakings a page.

| in one fleet | callback wakings a second | % of a core, with making and checking pages |
| --- | --- | --- |
| `allOf`, a thread for each | 2,433 | 20.2 |
| `allOf`, with `CallbackQueue` | 1,296 | 20.1 (its callback threads 3.1, against 4.2) |
| **`page.ready()`** | 295 | **17.4, 17.8** |

`CallbackQueue` keeps one spare thread on its way while tasks are queued, so it needs no watchdog to be safe from a callback that blocks. The 1 ms sweep of unsent pages now runs on the cell's loop.
I thought of making that sweep lazy for apps that always send, but could not tell such an app from one whose thread had been descheduled.

On 4 cores, side by side, ten embedded servers then held the goal to 9,300 pages a second, and `caffeine+memcached` to 6,100 (and once more at 6,900).

**Past that, embedded servers collapse**, and stay so while the load tries to catch up. Nothing slows the app's threads, the loop falls behind, peers look silent, and misses go to the backends. Letting the patience with peers rise with the
median round trip took misses in a collapse from 9.6% to 8.8%, and changed nothing else, so it was dropped. The cure is probably to shed misses, as the sidecar does.

## Smaller things

| in one fleet | % of a core | |
| --- | --- | --- |
| Before | 20.4 | |
| A copy that is passed over takes no lock and no second probe, and homes are loaded with the buckets | 19.3 | Kept |
| And one new copy in eight is offered, not one in four | 19.0 | Kept |
| Netty's pooled allocator with no access checks, against 15.3 | 15.5 | Dropped. The profile gave the allocator 7%, but those were stalls from earlier stores. |
| The serial collector with 24 MB young, against 15.3 | 16.5 | Dropped |
| No uncommon traps, two fleets side by side | 6.6 against 6.5 µs | Dropped. I had blamed spikes on deoptimising. |

From profiles alone: each time a backend gained a home, the rebalancer walked every backend's entries, which was 7 to 9% of a warming server's time. It now walks that backend's.
Replies of 16 KB and up stay in their chunk while they wait, which removes a copy that had 3%.

## The roofline, again

Profiles of sixteen servers of each release, at the same time, in µs a page of 50 lookups. Ours ticked every 2 ms, and had not yet lost that walk.

| | 0.4.0 | now |
| --- | --- | --- |
| The page itself: parse, probe, copy 57 KB, write | 215 | 175 |
| Serving and storing peers' values, and fetching | 225 | 155 |
| Spares, and the walk | | 75 |
| Messages and wakings, and a share of the hub | 390 | 205 |
| Compiler, feeds and reports | 50 | 55 |
| all | 880 | 665 |

A third of 0.4.0 is 290 µs. The first two rows and the last are 385 with **no cost at all for a message**, and they are mostly waits for memory and the kernel's copying. So a third is out of reach on
this hardware for any design that keeps a quarter of lookups remote. The prototype's 8.5 µs was a third of 0.4.0 without the optimising compiler, and did none of the checking.

At true size, over half of the time is copies that must be made: out of the arena 16%, the kernel's write of the reply 19%, and the kernel's part in peers' values and fetches 17%. Those that need not be
(frame to link, Netty's cumulation, and the heap) are 8%. So half of 0.4.0's time is out of reach there too.

## Forty servers showed the choice to be wrong

All of the above had twenty servers or fewer. On a quiet 32-core EPYC, with forty, the hub that began at 1 ms took 19.1, 20.0 and 19.7 µs against 0.4.0's 29.0, 28.0 and 28.3. That is 0.70, where the fixed
2.5 ms had given 0.62, and p50 was still 4.2 ms up. So it had lost on both counts.

Each server's processor time showed why: **there were two hubs**, and with a fixed 2.5 ms, four. A probe waits for a hub's tick and then for its turn, which with forty sockets is over 1 ms. It waits for neither at a candidate that nobody uses.
The slack of 2 ms was less than that, so a sound hub looked slow, and its users spread out. Each further hub wakes every home once more. The slack is now two ticks, since a hub that is really full says so.

That left p50. The median page has one fetch, and that key passes the hub twice. But only about 2 of a page's 13 remote keys are fetched. So **a fetched value now goes direct**, and the rest still share the hub's writes.
It can overtake the home's first reply, so it carries the time that the home waited for the backend, which the asker used to infer.

| `peak.yaml`, one run each, in turn | hubs, and their % of a core | µs a lookup | p50, p99 ms |
| --- | --- | --- | --- |
| 0.4.0 | | 29.9 | 5.7, 15.9 |
| Fetched values direct, 2.5 ms, the old slack | 4: 71, 68, 61, 53 | 25.1 | 9.0, 19.1 |
| And a slack of two ticks | 1: 91 | 21.7 | 9.5, 22.8 |
| And a tick of 3.5 ms | 1: 64 | 18.2 | 8.7, 18.7 |

The last two rows overstate the tick's part: the backends' own time, which should not move, fell by 13% between them. On a machine with nothing else, alternately:

| a tick of 2.5 ms | µs a lookup | of which compiling | p50 ms |
| --- | --- | --- | --- |
| Everything through the hub (`70fe979`) | 18.6, 16.9, 17.2 | 1.5 | 11.2, 10.5, 10.7 |
| Fetched values direct (`189efae`) | 18.5, 18.8, 16.6 | 0.5 | 9.2, 9.3, 8.3 |

So about 1.9 ms for 2%, or 9% without the compiler's part, where a shorter tick costs 5% a millisecond. Other changes lie between those commits, the milder inlining among them. The tick is now fixed at 3 ms, which leaves a hub of forty
some room, and the rule that varied it is deleted. A page with no fetch pays for that: it waits about a tick and a half.

Sending the *asks* of backends that seldom hit direct too would take the hub off the median page's path altogether. On paper that is seven more messages a page, or 12%, so it was not built.

Going direct had a price that a second reader found. If a home's direct link is silently cut while the hub still reaches it, its replies and pongs arrive and its fetched values do not. The repeat of an ask went direct and showed that, but a ping
through the hub then brought the home straight back. Pings now go direct too. In a cut of 6 s that took slow pages from 149 of 1,300 to 11, and with a backend of 280 ms, failed pages from 114 to 15. Before fetched values went direct there were none.
Sending each both ways would close the gap, for a seventh more bytes at the hub. It was not built, as the gap is a quarter of a second of one home's fetches.

## The highest rate, at the end

`highest-rate.yaml` with the fleet on 4 EPYC cores, at `e09d6dd`, alternately with 0.4.0. [The results](earlier-results.md#processor-time) have the rates: a median of 12,600 pages a second against 9,600. Of 24 windows, 12, 13 and 15 were within the goal, against 7, 8 and 9.

**The sidecars have more capacity than that shows.** In every run they came back within the goal at 17,000 to 18,600 pages a second, once with a p99 of 47 ms, between windows in which pages were shed. What tips them was not traced, and is the first thing to look at.
In overload they miss less than half as often as 0.4.0, which gave up its hops, but have late pages where it has next to none.

Caffeine with memcached was seconds behind before scoring began in all three runs, and two were void. It had held over 6,000 on a slower machine, so these runs are no comparison. Why was not traced.

## Scarcity was the wrong signal

[Forty servers](hubs.md#hub-or-mesh-with-forty-servers) showed no clear gain from ticks that follow scarcity. So ten servers were held to 4 cores, and switched between rules within one run of `highest-rate.yaml`'s workload. Each cell is µs a lookup and p50 in ms, for two turns:

| | 8,000 pages a second | 11,000 |
| --- | --- | --- |
| Hub 3 ms, no ticks | 7.6, 18; 7.4, 13 | 5.7, 27; 5.8, 20 |
| Hub 3 ms, ticks by scarcity | 7.4, 24; 7.2, 22 | 5.5, 29; 5.7, 26 |
| Hub 1.5 ms, ticks of 1 ms | 7.6, 12 | 5.8, 20; 6.1, 24 |

They saved 3%, for about 6 ms. A loop that waits for a core gathers its work by waiting. `cd66357e` deleted them, with the reading of `schedstat`.

Ticks pay where cores are **ample**, since a server is then woken for every message. A fixed tick of 1 ms took six embedded servers from 25.5, 23.9, 22.4 and 20.7 µs to 22.4, 16.1, 19.6 and 17.4, in alternate turns, for 1.4 ms of p50.
It also makes a hub's writes cheap, so the hub can tick twice as often. Forty servers with JSON values, packing everything and skipping hops, in each design's second turn:

| hub's tick, ms | servers' | one cell | three zones |
| --- | --- | --- | --- |
| 3 | none | 21.2, 8.6 | 26.5, 10.6 |
| 1.5 | none | 25.1, 9.2 | 28.2, 8.3 |
| 1 | 0.6 | 25.5, 7.0 | 28.5, 8.6 |
| 1 | 1 | 19.8, 8.0 | 21.8, 9.5 |
| **1.5** | **1** | 18.3, 7.9 | 21.2, 10.5 |
| 2 | 1 | 18.5, 8.9 | 20.6, 11.3 |
| 3 | 1 | 17.7, 11.1 | 19.2, 13.1 |
| 2 | 2 | 15.6, 10.9 | 17.8, 15.2 |
| no hub | 1 | 23.0, 7.0 | 28.7, 7.9 |

The chosen row saves 14 and 20% at no more latency. Where hops are not skipped it saves about 5%, and in three zones adds 1 to 2 ms. I did not find why 0.6 ms saves so little.

In one cell, most rows had two hubs, since a hub of forty with a short tick reported itself full. A hub now first lengthens its tick, up to 3 ms. That was not timed by itself.

Ticks must not slow a client whose pages are quick. The sidecar used to count replies that needed no peer, which said nothing of embedded pages or of hits at peers. A server now ticks only while most of its pages take over 4 ms, which ticks alone do not cause.

Above 4,000 requests a second, a server's ticks [grow with its rate](black-friday.md#hubs-links-and-ticks-at-the-sales-rate). Scarcity was tried there once more, and lost again.

## Large values

`true-size.yaml` had a p50 of 9 to 10 ms, against 0.6.0's 6. I guessed that packed answers had fallen under the hub's limit of 8 KB. They had not: they averaged 8.9 to 12.9 KB, and no hub was in use.
But its servers send about 900 requests a second, which is just enough to tick.

One fleet had its ticks switched off as it ran, on 12 cores beside another fleet. In the last four windows, ticks gave a p50 of 8.6 and 8.6 ms for 5.2 and 5.5 cores. No ticks gave 7.0 and 6.5 ms for 5.7 and 4.8 cores.
In an earlier turn of that run, both fleets were short of cores, and the two windows with no ticks were the worst of all, at over 100 ms. So the evidence was thin.

A page there copies a megabyte, so a waking is a small part of its cost. A server whose peers' answers average over 6 KB now does not tick. That limit is under the hub's, because packed answers come close to 8 KB.
A cell of two or three servers has many keys in each answer, so it may stop ticking even with values of 1 or 2 KB. That was not timed.

With that rule, one pair of runs on 20 quiet cores gave a p50 of 7.0 ms against 0.6.0's 6.5. A lookup took 53.6 µs against 43.8, and 1,130 bytes between peers against 4,390.
