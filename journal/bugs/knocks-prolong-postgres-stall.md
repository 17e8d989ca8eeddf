# The check for a failover prolonged a PostgreSQL stall

**Found by** a model-run test of ten servers that shared two cores with PostgreSQL. After its postmaster had been stopped for 6 s, every page failed for 20 s more. The cache held up to 124 sessions in place of 32, and up to 87 of them were asleep.

**Cause.** A slow login is followed by [a knock](../failover-logins.md#a-distant-primary), which is meant for a distant primary. At an overloaded server each knock holds a session for up to a second, and costs one more process. It also comes too late to be of use.

**Fix.** Such knocks overlap only while they are being heard.

**It went on.** In one more run of that fleet, every page still failed for 13 s after the stall.

**Second cause.** While logins took over 0.5 s, each server began one every 240 ms, and not every 900 ms. That rule is for a distant primary. At a primary that is behind, it keeps the logins slow, and so keeps itself in force. The driver also dials again without TLS after a timeout, which doubles the connections.

**Second fix.** `Stall` tells the two apart. If no login or knock has ended in time to be of use for 1.49 s, logins go back to one every 900 ms. They stay there until one is answered or refused within 0.5 s, or for 5 s after they are of use again. Redis and MySQL share this code.

Ten servers with no feed shared two cores with PostgreSQL, with TLS and a password, and the postmaster was stopped for 6 s. When well, it got 10 connections a second. These are three runs of each build, in turn.

| after the stall | before | after |
| --- | --- | --- |
| Last failed page | over 16, 6.5 and 5.3 s | 2.0, 1.4 and 1.3 s |
| Connections in 16 s | 1,291, 851 and 809 | 333, 320 and 331 |
| Most processes | 64, 103 and 93 | 58, 46 and 57 |

Logins that were given up during the stall still wait in the kernel's queue, and each costs PostgreSQL a process.

**Weighed, not built.**

- Overlapping just as much as the last login's time needs. The rate then rises fourfold as logins go from 0.4 to 1 s, so the queue would settle where they are barely of use.
- Taking the quickest recent login for the distance. A primary that really moves away would then fail lookups until that was forgotten.
- Slowing the looks at DNS and at a URL's other hosts too. Those find a rival primary, and nothing fails closed if they are late.

**Cost.** After an outage of over 1.5 s in which logins hung, a new primary is found up to 0.66 s later. A primary whose logins always take 0.6 to 1.5 s can fail some lookups for 5 s more after a stall.

**Test.** `FailoverTest.aServerThatIsSlowToAcceptGetsOneKnockAtATime`, which had five sessions asleep without the fix.

`StalledLoginsTest` has the second fix, in virtual time.
