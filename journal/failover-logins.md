# What shows that a primary has not moved, when logins fail?

An open connection cannot tell that its address has moved, so sources and feeds keep logging in to see which server they reach. A login that failed used to count as
"no move". With a new Redis at `maxclients`, 195 of 195 reads were stale.

| option | result |
| --- | --- |
| A failed login shows no move (0.6.0). | Stale for as long as logins fail. |
| A failed login shows nothing. | Safe, and the rule now. But alone it would fail every lookup at a full database, and from the moment that a password is changed until the new one arrives. Not run alone. |
| Ask the open connection whether its own server is full. | Not built. In a storm of connections the old and new primaries are both full. |
| Ask the open connection how many logins its server has refused, before and after each of ours. | **Chosen**, as the one exception. 0 of 164 reads stale in the case above; 0 of 17,855 lookups failed at a full PostgreSQL. |

Redis counts refusals in `INFO`. PostgreSQL does not, but a trial on versions 15 and 18 showed a substitute. Each login scans the index of role names once. Only a login that is
let in scans the index of database names. The difference counts refusals, and is not moved by others' good logins. A database's own limit refuses later, and counts as a fatal session.

## What an independent, model-run test then broke

- **Other clients' refusals passed for ours.** Two logins in a row, with 50 ms for each to be counted, cannot fail against 50 refusals a second: 534 of 1,936 reads were stale. Redis counts
  before it answers, so it now gets no wait, and PostgreSQL gets 25 ms. A trial takes three logins, and each failed trial doubles that, up to 24. That case then had no stale read.
  The trials add refused logins: 852 in 30 s from a relay and a server, against 363.
- **Still open:** a count that never stands still passes every trial. Demanding a quiet interval would close that. But a fleet's own refused logins keep the count moving,
  so by arithmetic a changed password would then be an outage for 40 servers. That is routine, and the stale case needs a failover, an old primary left running, and a storm at each.
- **Refusals that nothing counts fail lookups**: 811 of 1,116 with no slot left at all, and 394 of 1,168 with PgBouncer at its limit. 0.6.0 failed none. That cost stays.
- **Slow logins cost hits.** A feed vouches only up to its last login's start. With the primary 150 ms away, hits were 61% against 96%; at 80 ms they were the same (one run each).

Since logins now matter, a DNS outage would have failed every lookup. So logins fall back on a name's last addresses, and TLS still checks the name.

## Old primaries

With two primaries in one URL, taking the later timeline looked kinder than failing. But writers with the same URL go to the first host, and a standby promoted for a drill has the later
timeline and no writes. So both are refused.

The first version remembered the latest timeline for ever. After a drill, or a restore of an older backup, every lookup failed until a restart (3,456 of 3,456, and 480 of 480). Now a timeline is forgotten when
its host becomes a standby on an earlier one, or when a primary's log is shorter than was seen, which only a restore can cause. A restore whose log is not shorter still needs the restart.

Each login at first waited for a login to every other host. A standby 80 to 200 ms away then failed 1 to 4 lookups in 1,500. Now it waits 50 ms, and otherwise takes that host's last answer.
So a distant second primary is noticed one look later. No lookup then failed at those distances, but 1 of 1,100 did as the standby fell silent, which is not explained.

## A knock in place of the count

The count left two stale cases: an old primary that refuses others without pause, and a fresh read in the second after a move. Both need a test that names *our* connection, and that is cheaper than a login.

| option | result |
| --- | --- |
| A login before each fresh read | [Tried before](bugs/known-R6-old-primary.md): the median went from 4 to 78 ms with TLS and a password. Redis's logins are cheap, so it does this. |
| Ask the old primary whether a standby has left it | Not built. A standby that is cut off seems to stay for a minute, and one that never returns would cost a login for every fresh read. |
| Demand quiet intervals between counted logins | Not built. By arithmetic, 20 intervals are needed for one chance in a million, and a fleet's own trials would leave none. |
| **PostgreSQL: an open session sleeps, and its address is sent a cancel request** | Chosen. Only the session's own server can wake it. It needs no password and no slot, so a database or PgBouncer with no slot left no longer fails lookups. |
| **Redis: a burst of 16 refusals, and then as long a silence** | Chosen. It keeps no state, and under a changed password it is one round trip on one connection. |

The trials of growing length are gone, and so is the count of PostgreSQL's index scans. The first knock failed 1 fetch in a few hundred with "canceling statement":
PostgreSQL signals the process and then its group, and the second signal met the next query. The knock now waits for the request's connection to close, inside a transaction, so that a pooler cannot lend the session meanwhile.

With TLS and a password, on two busy cores, a fetch's median went from 2.0-4.2 ms to 10-12 ms with PostgreSQL's knock, and from 1.2-1.6 ms to 10-16 ms with MySQL's login (three runs of 150). Only fresh reads pay that.

## A distant primary

At 150 ms a round takes about 600 ms, and a login 900 ms. A round started one look, and vouched only for a look that had ended by its own end. So its evidence was two rounds older than it needed to be.
Now a reader's poll also starts a look, if none has begun for 150 ms, and takes any that has ended since the round.

| hits at 150 ms, on real processes with keys being written | 0.6.0 | now |
| --- | --- | --- |
| Default settings | 96, 96, 92% | 81, 87% |
| `refresh: false` | 85, 88, 85% | 81, 83, 83% |

That is up from 61%, and still short. Most of the gap goes when neither release refreshes, so it is probably 0.6.0's refetching of changed keys, and not the check. The last few points are not explained.
In a test at 150 ms, an unchanged key hit 95 times in 100 without the change. With it, the key hit at least 99 times in the first runs, and 97 in a later one.
The test was then moved to 250 ms and marked as expected to fail, which was wrong. It is restored as `FailoverTest.aPrimaryThatIs150MillisAwayKeepsItsHits`.

### Fewer round trips

The guess about refresh was not needed. A feed's evidence is the older of its last round and its last check for a failover, and both were near the 1.49 s that a lookup allows.

- **A round** was three round trips, four with changes, and three more every 5 s. Evidence can be two rounds old. Now one statement checks the catalog, takes a snapshot and commits the marker, and the work of every 5 s is one more.
- **A login** is six round trips, and is dated from its start. Now a login that takes over 500 ms knocks on its own connection before it hangs up, which gives evidence that is three round trips old.
  A knock in the round would have lengthened the round, and a connection kept for knocks would need its own upkeep. Neither was built.

`sources/sql-load/run.py postgres --feed replication --round-trip 150 --seconds 30`, on two cores of a loaded machine. No read was wrong or stale.

| build | hits | median age of evidence | failed lookups, of 4,000 to 8,600 |
| --- | --- | --- | --- |
| 0.6.0, with a query for the same values | 95.8, 94.9, 92.1, 92.9% | 1.08 to 1.20 s | 13 to 18 |
| Before | 90.4, 88.5% | 1.33, 1.37 s | 95, 130 |
| One statement a round | 94.1% | 1.26 s | 150 |
| And the knock | 94.8, 94.8% (25 s) | 0.81, 0.83 s | 119, 141 |
| Final | 94.3, 94.4, 94.9% | 0.80, 0.81 s | 152, 203, 211 |
| Final, on cores shared with builds | 77.7, 78.4% | 0.81 s | 766, 610 |

The last row is not fully explained. In further runs on such cores the warm-up itself failed lookups, with or without the later changes, which leaves keys cold; one of those hit 60%.
But 0.6.0 ran between those two runs, and kept its hits.

Nearly all the other failures come in the 0.4 s after the script moves the database away. Servers log in every 900 ms, and a login that suddenly takes 900 ms ends after the last one's 1.49 s.
A fetch gave up on a login that was 500 ms old, and so failed at once. It now waits until the login is 1.1 s old, which a lookup's deadline allows. A login that hangs is therefore reported up to 0.6 s later.
Logging in every 500 ms would have needed no wait, but nearly twice the logins, each of which is a new process at PostgreSQL. That was not built.

The few timeouts that remain came every 10 s, when a connection checked its query's shape before a fetch. A busy connection now checks after a fetch instead. One run each had 5 timeouts in 25 s before, and 3 in 30 s after.
