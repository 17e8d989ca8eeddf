# The pool: who fetches, and when to stop waiting for a peer

## The problem

Forty servers cache the same keys forty times, and one takes minutes to refill. Reading from each other fixes both, but puts
a second machine in the path of most misses. The pool must never turn a peer's trouble into an error or a slow page, and must
never turn a backend's trouble into twice the load.

## The home fetches, or the asker fetches and hands the value over

Both were built. Commit `d4c9492` is the hand-over: the home tells the first asker to fetch, makes later askers wait, and
collects the value. Its successor `18a5889` is the one kept. We expected the hand-over to win when a home is paused, since
the first asker's fetch does not pass through it.

The load was `larkspur-quick`'s backends under `static`, climbing to the peak rate.

Virtual time, 40 servers, 600,000 lookups a second, one backend five times slower, seed 1:

| | home fetches | hand-over |
| --- | --- | --- |
| p50, p99 | 5.73, 17.7 ms | 5.74, 17.7 ms |
| miss ratio | 6.645% | 6.652% |
| with 4 servers paused for 5 s in every 12: miss ratio | 7.046% | 7.049% |
| healthy servers' windows over the goal | 0 | 0 |

Real processes, 8 servers, 120,000 lookups a second, one paused for 5 s at the peak, run alternately on a 32-core machine that
other work kept at a load of 39 to 67. The latencies are of undisturbed pages, and mostly show that other work:

| seed | home fetches: p99, miss ratio, server cores | hand-over |
| --- | --- | --- |
| 11 | 36 ms, 14.5%, 3.85 | 40 ms, 14.6%, 3.93 |
| 12 | 86 ms, 14.6%, 3.96 | 286 ms, 15.1%, 3.74 |
| 13 | 425 ms, 15.2%, 3.65 | 56 ms, 14.5%, 3.78 |

The two runs with the worst p99 also missed deadlines (114 and 3 pages) while starved of processor time.

So the guess was wrong: there is nothing between them. A paused home is bypassed in about 10 ms either way, and only the few
fetches in flight at that moment differ. The hand-over moves the same exposure to the asker, needs a second exchange for
each miss, and needs care that two servers do not delegate to each other. The home fetches.

## Silent, or waiting on a slow backend?

A fixed timeout cannot tell. A short one bypasses every home just when the backend is slow, and doubles its load. A long one
makes a paused peer cost the page its goal.

So a home replies at once, even with nothing, and the asker pings it while it waits. Silence for longer than *patience* takes
the peer out of the rendezvous table, and its keys go to the next in rank, until it answers a ping promptly. Patience is 8 ms
plus the mean and four deviations of the round trips to the *whole cell*. A timer for each peer would learn to tolerate a slow
one. A fixed one would, on a busy machine, declare all peers dead together and send a cold cache's worth of misses to the backends.

Three things were wrong in the first version:

- **A slow peer flapped back in.** Pongs carried no token, so a late pong to an old ping looked like a prompt answer to a new
  one. They now echo the time of their ping.
- **A home cut off from its backend failed a fortieth of everyone's misses.** It acknowledged and answered pings, so it looked
  like a home that waits on a slow backend. It now declines once that backend has answered it nothing for 3/8 of the deadline, or
  twice its last fetch's time if that is longer. An overloaded backend still answers something. The first threshold, 3/10, doubled 2
  fetches in 1,000 on a backend that took 100 to 300 ms.
- **A server waking from a pause hurt the healthy ones.** In the real runs above where the home fetches, 0.07%, 0.06% and 0.01% of
  *undisturbed* pages failed. On waking, all its leases have run out and seconds of pages are queued, so it sought every key at once.
  Such lookups now wait, for at most half the deadline, for the one answer from the feed that revives their entries. With the same
  seeds none failed, though the machine was also a little less busy. Virtual time showed no difference in failed pages.
- **Lookups timed out on a backend that answered in time.** Following the README with `deadline: 1.5s` and a 700 ms service, 26 lookups of 48
  failed: all whose home was the other server. No fault test had seen it, since their backends are either quick or far too slow. There were two causes.
  - A repeated ask allowed only the same age as a new one, so with a long deadline the home judged its own fetch in flight too old, and waited for a second.
    A repeat now adds the time already waited.
  - An ask that was repeated or bypassed was forgotten, and the home's answer to it thrown away. Its replacement started 200 ms behind, which is
    too late for a 300 ms backend even at the default deadline. That happened on one late ping, and at the onset of a slowdown, when the home
    briefly takes its backend for lost. We had reasoned only about homes that were rightly given up. Such asks are now kept for 2 s, and the first answer serves the lookup.
- **A stalling asker waited 398 ms for a home that was cut off.** The audit saw it once, on half the cores that it needs. A late timer rightly voids the
  evidence that a peer is silent, so a server whose timers are all late never bypasses one, and only the repeats are left: two, of 200 ms each.
  Stalls of 15 ms reproduce it in virtual time. A repeat that gets no reply at all is now given up after half that, which leaves a fetch 150 ms.
  Two other cures were weighed and not built. Bypassing on an unanswered ping comes too late in a busy cell, where the ping leaves only 20 ms before the repeat.
  Giving up after a tenth of the deadline would fetch twice from a slow backend whenever a hop takes 50 ms.
  The cure did the same at short deadlines. With one of 200 ms, hops of 45 ms and a 100 ms backend, two servers made 1,499 fetches for 1,000 keys in virtual time.
  A repeat is now also given the cell's patience, and they make 1,000. Patience is at most 60 ms, so deadlines of 300 ms and more are unaffected.

## Smaller choices

- Keys map to 16,384 slots, and rendezvous hashing is done for slots, so finding a home is one array read and not 40 hashes.
- A lost reply is not detected. An ask that is still open after 2/5 of the deadline is simply repeated, and coalesces at the home.
- A copy and a home entry share one index and differ only in whose space they use, so a change of membership loses no entry.

## Left alone

Homes are not weighted by capacity. An adaptive limit on fetches in flight would let most of an overloaded backend's lookups succeed
where now most fail. It was not built: from outside, a queue looks like a backend that is merely slow, and limiting that one fails
lookups that would have succeeded. It would also change few windows, since an overload of a few percent already sheds 1% of pages.
