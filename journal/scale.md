# Getting to 1,000 servers

All runs are `scenarios/thousand.yaml`: 100 backends and 20,000 writes a second. The current figures and
the machines are in [the record](runs-on-many-machines.md). None of the runs here, however badly it went, served a
stale or wrong value.

## The load had to come down

The scenario began at 10 pages a second for each server. Forty servers on two 4-core machines could not
carry that: p99 was 670 ms, 2.3% of pages failed and 541 were past their deadline. The machines' network
is a tunnel that costs much CPU for each packet, and a pooled page of 50 mostly cold lookups is many small
packets. Most runs below had 2 pages a second for each server, and the curve in the manual has one. So the curve measures what grows with the fleet (links, reports, feeds), and not
what a server can carry.

## A controller's memory came before its CPU

Before any real run, one controller was fed by 1,000 links from a single process, with reports of 39 KB
from a recorder with 100 busy backends (a shared machine).

| | cores | |
| --- | --- | --- |
| two reports a second, 1 GB heap | 1.5 | 660 MB live, full collections, 236 servers behind on policies |
| one a second, two reports kept for each server and not three, 4 GB heap (`d0c7f0a`) | 0.67 | none behind |

The guess was that decoding would dominate. It was a quarter. Three quarters went to subtracting each
server's last two reports, and rewriting that loop barely changed its share: it waits for memory.
Sampling only some servers would cut it further, but is the blind spot that full reports are there to close.

## The first run of 1,000 missed on policies

At `8304912`, with the controllers sharing their machines with a relay and 13 backends each:

| | |
| --- | --- |
| policy on 99% of servers | median 1.5 s over the scored minute; up to 22 s in the warm-up |
| control links given up as silent | over 2,000 |
| load | 101,000 lookups a second, 23 servers to a machine; 10.9 million reads checked |
| controller | 0.73 cores |
| p99, pages past their deadline | 161 ms, 5 |

The controller was nowhere near its 2 cores, but its event loops took its lock for each report, and a round
holds that lock. On a busy machine rounds took up most of each second, so the loops barely ran. The standby
took over, as it should, and met the same fate. Event loops now leave each server's latest report in a map
and never wait. In the rerun all 1,000 were heard
throughout and the leader never changed. But it also gave the controllers machines of their own and had a quarter
of the load, so it does not show which change mattered.

After this run the leader was frozen with SIGSTOP. The standby led 2.6 s later, and the old leader stood by on waking.

The same run raised a false alarm. After a paused controller woke, it read a server's old link and its new
one in turn, and took them for two servers with one name. It now goes by incarnations.

## A server short of CPU made itself shorter

Two hundred servers on seven machines (29 on each) ran out of CPU, and then collapsed: 43% of pages failed,
and some server's feed was 88 s behind. It lasted until the load stopped.

**Polls multiplied.** A poll unanswered for 400 ms was repeated on the next relay, and the next, while the
engine also asked again. That assumes the relay is at fault. When the reader is, it gets up to 32 copies of
an answer that grows as it lags. Callers now share a poll, and repeats back off (`e04a384`).

| same machines, 15 minutes apart | before | after |
| --- | --- | --- |
| cores for each relay | 0.52 | 0.20 |
| memory of each relay | 718 MB | 310 MB |
| failed pages | 43% | 66% |

So that was real, but mending it did not stop the collapse. The failed pages do not compare cleanly: between
the two runs the engine began to refetch changed entries, which on this write-heavy scenario more than doubles
the fetches. That came to light only later, from 1.28 fetches a lookup on four lightly loaded servers.

**Feeds waited behind lookups.** They shared an event loop. Once that loop was seconds behind, leases ran
out, every lookup became a miss, and a miss costs far more than a hit. Feeds and policies now have a thread
of their own (`40f8442`). Ten servers at 10 pages a second each, pinned to one core of a busy machine, both
versions at once:

| | shared loop | own thread |
| --- | --- | --- |
| times that a feed fell silent | 14,023 | 892 |
| fetches for each lookup | 126% | 101% |
| p99 | 3,500 ms | 1,520 ms |
| failed pages | 97% | 93% |

**What was left.** Servers that were out of CPU still failed most pages, rather than only the excess. The high fetch
counts were first blamed on askers giving up on late homes, but refetching was on in both of these runs and may
explain them. All of these runs also came before listeners accepted more than one connection a turn of the event
loop, which is a likely cause of the handshakes that timed out and of some late pages. Servers have since learned to shed the excess.

## The policy that took 1.2 s took 0.3

One timed policy in six read 1.2 s, and I put it down to a collection in a 2.2 GB heap. The 1,000 links from one process
showed it again, and the readings fell in two heaps: 0.23 to 0.46 s, or 1.19 to 1.29 s, with nothing between. That is one
round apart, which no pause would give. At 1,000 servers a server reports once a second, and rounds come a little oftener. When
two policies fell between its reports, it named only the second, and the first was timed until then. A report now gives the
times of its last five. One that was really skipped still counts until the next.

## A report stays as it came

Decoded, a 51 KB report took about 330 KB, as its mostly one-byte counts became longs. It lives for two rounds, just long
enough to be copied by every young collection. Keeping whole reports as bytes would mean decoding each three times, at a third
of a core each time. So each row of counts keeps its bytes, and the subtraction reads them in order.

| 1,000 links, 100 busy backends, four cores of a busy machine | heap allowed | resident | young pauses | cores | policy on 99% |
| --- | --- | --- | --- | --- | --- |
| rows of longs | 4 GB | 3.7 GB | 53 to 112 ms | 1.03 | 0.23 to 1.29 s |
| rows of bytes, and each policy timed | 1 GB, of which 360 MB live | 1.2 GB | 19 to 85 ms | 0.98 | 0.26 to 0.44 s |

I expected the round to get quicker too, since it had been waiting for memory. It did not: unpacking costs what the misses did.
The round is nearly all of a policy's time, which is counted from before the reports are merged.

## The first full curve

At `03fc584`, with half a page a second for each server and up to 32 servers on a 4-core machine, 1,000 servers used 0.056 cores each and
a controller 0.79 cores and 2.2 GB. There were 166 late pages, and 5 of 8 windows were over the goal. The curve had 1 and 2 such windows at 40 and 200 servers.

## A relay's memory had no bound in total

Every run so far had lasted 80 s. A log of collections, taken for another reason, showed a relay's heap growing by 90 bytes a change. Each
backend's log was bounded, at 16 MB by its own count, but a hundred of them come to 2.2 GB. With two servers and one relay, side by side for 14 minutes:

| | before | `449cc78` |
| --- | --- | --- |
| the relay, on a 1 GB heap | out of memory at 680 s | 280 to 370 MB live after full collections |

An equal part for each backend would leave one busy backend among a hundred with a second of history. So all logs share one window of the latest changes.

## Relays that fell behind stayed behind

Two hundred servers had 8 relays on two machines that were short of CPU. Feed evidence grew old, and went on ageing after the load and the writes had stopped.
A lagging server repeated its polls on every relay, each poll cost more as it lagged, and a relay answered a whole frame of them before it read on. A turn of its loop
then outlasted the 4 s after which a link is given up, so its answers went to closed links.

| | oldest evidence under load, median and worst | after the load |
| --- | --- | --- |
| before | 30, 50 s | still ageing 14 s later, with the relays at full CPU |
| two relays to a poll, and 64 KB at a time of each *frame* of polls | 29, 48 s | fresh within 10 s |
| no repeat while a relay is answering, and 32 KB at a time for each *link* (`35e6eb9`) | 6, 11 s | fresh within 5 s |

The first try failed because a server that is answered piecemeal asks again piecemeal, and each small frame got a turn of its own. Latency did not improve in either: the servers'
machines were out of CPU too, and late pages went from 407 to 973 and 1,181, perhaps because the servers now had changes to apply.

The cleaner test was to freeze both relays of 100 servers for 40 s, on a machine with cores to spare. Before, the fleet caught up only when the writes ended, 74 s later, and a relay
had grown to 1.3 GB. After, it took 18 s and 390 MB.

An independent reading found what that fix broke. It took any frame from a relay as a sign that a poll was only queued. But a poll can also be stuck, as when a relay
refers a reader to a backend that it cannot reach. The other backends' answers kept coming, so the poll waited out the relay's 3 s, and the backend's 2 s lease ran out though a second
relay was well. The old test of a hung relay had one backend, and so missed it. A relay takes a link's polls in order, so now only answers to *earlier* polls hold a repeat back.
The frozen-relay run was not repeated. The limit of two relays to a poll still bounds the repeats.

A lone relay is exempt from both limits, which looked like the same trap. A test with 100 polls answered slowly showed no repeat: patience is twice the last answer's time, so it grows with the queue.
