# Pacing an overloaded backend

## The problem

A backend that is 10% past its ceiling has the workers for nine fetches in ten. Yet with a queue served in order of arrival, all ten wait
until the deadline. On `harmful-moves` under RobinHood, `catalog` runs at about its ceiling and 57% of pages were slow. `max_fetches` does
not help: it is a fixed number on each server, and a fleet often has more servers than the backend has workers.

## The design

The controller sees the whole fleet's fetches in flight and their latency, so it sets the budget (`Throttle`), and servers keep to it on
average (`Pacer`). A limit found by each server alone was not built: one server has too few fetches in flight to measure a queue by, and the
right limit is often under one. The budget counts fetches in flight and not fetches a second, so it loosens by itself when the backend
recovers. Every policy gets it, so it flatters none.

## With and without

At `883c062`, pool off, seed 1, as *windows over goal / slow pages / failed pages*, in percent.

| | `--pacing off` | on |
| --- | --- | --- |
| `stale-policy`, `tail-blame` | 27.5 / 10.3 / 7.7 | 17.5 / 3.1 / 1.8 |
| `stale-policy`, `robinhood` | 66.7 / 28.3 / 24.0 | 54.2 / 5.4 / 3.6 |
| `stale-policy`, `static` | 80 / 34.2 / 31.8 | 80 / 6.4 / 3.0 |
| `harmful-moves`, 4 GB at once | 90 / 57.2 / 56.9 | 90 / 5.7 / 4.8 |
| `blind-late` | 6.7 / 1.8 / 0.9 | the same: no budget started |
| Larkspur with 5 servers, `--duration 20m`, seed 1 | 0.83 / 0.13 / 0 | 2.5 / 0.53 / 0 |
| The same, seed 2 | 0.42 / 0.036 / 0 | 0.42 / 0.046 / 0 |

We feared that it would trade late pages for failed ones. Both fall, by three to ten times. It saves few windows, since the excess is still
over 1% of pages. It helps the baselines more than it helps us, and so narrows our lead on slow pages.

Larkspur's scored spells never fail a lookup, so no budget starts in them. Its warm-up has several, where a budget cuts slow pages from
45–65% to about 12%. Why seed 1 is then worse an hour later is not proved. Its two overloads are on a knife's edge, and `stock` enters the
first with a hit ratio half a point lower; refetches stop under a budget, which may be the reason.

## Wrong guesses

**That latencies can tell a queue from a slow backend.** The first version started a budget when latencies bunched. An outside check added
a flat delay to a healthy service, which bunches them too, and the budget failed lookups that would have been answered in time. A budget now
starts only when lookups are failing already (`ef6b3d5`). The price is that a queue runs unchecked until it reaches the deadline.

**That an idle server saves slack by itself.** Slack is counted in turns of the backend's latency, and a server that had timed no fetch had no
turn, so it might never send one.

**That a budget belongs in the saved policy.** A restarted server brought it back, and held a healthy backend's fetches for up to 5 s (`3f91b85`).

**That a budget which has lapsed is gone.** It stays in the last policy. In the audit's seed 18 on 4 cores, both controllers were killed while PostgreSQL had a budget of 0.88.
One came back 15 s later, learned that policy from the servers, and renewed the budget for 2.5 s. Two pages timed out then, at a healthy database. That the budget held them
is not proved: it would if answers on the full machine took over 50 ms, and those were not recorded. In virtual time it fails 367 of 600 lookups at a 60 ms backend, and
none at 20 ms. A controller now keeps a budget that it inherits only if fetches are being held back. The first suspect was a DDL statement, but that began
0.35 s after the pages, and took no lock that stops a read.

**That it loosens by itself when the backend recovers.** It does only if something is sent. The outside check paused Redis, or gave a service
a latency of 1.7 s, and saw lookups time out for up to 4.7 s after the backend was well. The budget had begun as the outage ended, on the
evidence of its late answers. Those answers were then charged to it, and set the length of a turn to seconds, so the server was in debt, sent
nothing, and learned nothing. Fetches from before a budget are now free, and a turn is at most half a second (`3bc7ec6`). We also tried
letting one quick answer reset the latency. Our test passed without it, since the average falls within some twenty answers once any are sent.
A trial fetch from every idle server was not built: a thousand of them would keep a small backend overloaded.

**That this was the whole of it.** One clean rerun misled us, and other seeds still lost lookups for up to 6 s. Slack is six fetches' worth of
time, which at a 1 ms Redis is 6 ms, so any burst was held back; and with the check's goal of 20 ms on busy cores, the controller even cut
the budget. Pacing exists to shorten a queue, so a server now holds nothing back while its latest answer was prompt, and a new budget that is far
from needed ends at once (`c699a20`). `stale-policy` under `tail-blame` did not change. A floor of one fetch for each server was suggested, and
would make the budget useless for a large fleet.

**That a vain cut would always show itself.** The outside check stalled a service, and then gave it a flat 30 ms, against a goal of 20 ms and a
deadline of 500. The budget from the stall sat at its floor, so there was no cut to be found vain, and lookups failed for as long as the delay
lasted. In `FetchBudgetControllerTest` it held back 97% of fetches for good. A budget with late answers and nothing left to cut now grows until the latency
rises (`25a606e`). That takes some tens of seconds, so servers also hold nothing back while answers are under a tenth of the deadline.
That rule has to use the mean. `stale-policy`, seed 1, as *slow pages / failed pages*:

| a server holds nothing back while | `static` | `tail-blame` |
| --- | --- | --- |
| its latest answer took under 1% of the deadline (0.2.0) | 6.3 / 3.0 | 2.9 / 1.7 |
| its latest took under 10% | 23.9 / 7.6 | 3.5 / 1.7 |
| **the first, or its mean is under 10%** | 6.4 / 2.9 | 2.9 / 1.7 |

One lucky answer from a paced queue lets the whole backlog go.
