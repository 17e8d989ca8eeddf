# The checker, and what testing the promises found

## The problem

"No violation" is worth only as much as the checker's power to see one. It must judge 600,000 reads a second beside the load
that makes them, use nothing that a server says about its own freshness, and not cry wolf on a machine that it has itself
overloaded.

## Design

**Reads are judged as they arrive, and never stored.** The usual way (Jepsen's) records everything and judges afterwards: at
40 bytes a read, that is 1.4 GB a minute at the peak. But only a write acknowledged 2 s earlier can make a read stale, so all
the evidence is in by the time the read is. The history holds writes alone, as a list for each written key, and a read of
the current version costs one map lookup and no lock. The price is that a run cannot be judged again by a new rule.

**One clock.** The driver sends the writes as well as the reads, so sending, arrival and acknowledgement are compared on its
own clock with no slack. Every error of timing is on the server's side of the truth: an acknowledgement is noted late, and a
read's sending early.

**Duplicate fetches go by the sender's clock.** The first version (the commit "Add the promise checker") compared arrival
times at the backend. A cut link that heals delivers a fetch and its lawful retry together, so that needed a slack, a log of
which faults hold up whose fetches, and an excuse for killed servers. Each fetch now carries its process's identity, its time
of sending and its lifetime, and all three went.

**Shares and policies are sampled, not audited.** A log line for each applied policy would miss nothing, but would be the
server's own word at the moment of its choosing. `INFO` ten times a second sees nearly every policy, since they come at most
once a second, and sees bytes held in the middle of a move. An overshoot shorter than 100 ms could slip through; the store's
model test covers that by checking after every operation.

**Faults are dealt from a deck.** With about 55 kinds and 80 faults a run, independent draws would leave out a quarter of the
kinds. Links are cut in user space, which needs no privileges. A proxy cannot lose single packets, so it offers what an
application sees of that: delay, silence, a reset, or a connection that never recovers.

## The checker was wrong once

The first seeds on 8-core machines gave 444 to 9,598 `past_deadline` a run, and nothing else. The first guess was cold JVMs.
Lag probes on every loop said otherwise: the load's one thread was up to 2.6 s behind, while the servers answered `INFO`
within 70 ms. A slow server makes the load open a connection for each page, which makes it slow to read, which needs more
connections. Replies that had come in time sat unread.

A wider slack would have hidden real lateness too. Instead a page is late only if the client polled its socket after the
deadline and found nothing (`Pulse`). That is at most 4 ms more lenient while the client keeps up. Freshness is still timed
from the reading, and the load got more threads.

## Do the tests have teeth?

Eighteen bugs were planted in the engine, one at a time. The figures are failing seeds of the cell simulation, out of 15,
and failing written cases.

| planted bug | simulation | cases |
| --- | --- | --- |
| A lease of 2.05 s | 15 | 1 |
| No allowance for a slow clock | 0 | 0 |
| The lease need not outlast the deadline | 15 | 1 |
| A fetch's evidence dates from its end | 3 | 8 |
| A fetch's feed position is taken at its end | 5 | 16 |
| A feed's evidence dates from its answer | 10 | 0 |
| A relay's age is ignored | 14 | 2 |
| A change that overlapped a fetch is ignored | 15 | 18 |
| A peer's position from another epoch is believed | 0 | 0 |
| A feed reset keeps entries | 15 | 1 |
| A peer's age is ignored | 15 | 3 |
| A peer's evidence dates from its answer | 1 | 0 |
| A changed entry is passed to a peer as current | 15 | 2 |
| A late caller takes an old fetch | 0 | 7 |
| A fetch whose connection broke is retried at once | 15 | 0 |
| A fetch's lifetime is halved | 15 | 3 |
| Any policy is applied | 15 | 0 |
| No cap on fetches | 11 | 3 |

Two got past both, and each method missed bugs that the other caught. Five cases were then added, and all eighteen are caught.
The simulation owes much of its power to one rule: it judges a timely reply as if it had spent the rest of its deadline on
the way, since a real one might.

## What was found, and how

| bug | found by |
| --- | --- |
| The store could return another key's bytes: a reader matched a slot, then read it again after a writer had moved the key and reused the slot. | Reading the code. The window is a few nanoseconds. The concurrency test had passed, and one aimed at it then failed in 0.1 s. |
| Expired waiters leaked on a hung backend; a hot key starved in the fetch queue; a source that fails at once overflowed the stack; a home cut off from its backend failed its askers; a slow peer flapped. | Reading the code, then a test for each. |

The simulation ran 1,000 seeds on the engine that had those last five bugs, and passed. None breaks a promise within half a
minute: they cost memory, hits or errors, and errors are always lawful. Checkers of safety say nothing about that, which is
why the simulation ends by requiring a cell as good as new, and chaos ends with calm windows.
