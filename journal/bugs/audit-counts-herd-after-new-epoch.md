# The audit counted a herd "with no fault" while the feed renewed nothing

**Found by** the trials `zones` and `zone-values`. With no fault, six servers fetched each new key 1.38 and 3.23 times, where the limit is 1.2. Every later herd of those runs kept its limit.

**Cause.** The audit was wrong. The servers read a herd's keys one after another, which takes over 2 s, so the count is right only while the feed renews entries.
The first herd began 14 to 18 s after the service had lost its log. For 15 s after that, entries last under 2 s by design. If a server has restarted meanwhile, as in `zone-values`, the feed is doubted for about 7 s more.
Whether the herd met that time depended on how long the last restart of a server or relay took.

**Fix.** The first herd waits until 25 s after the new epoch. Its limit, its keys, the load and the seeds are as they were. The report now gives each herd's times.

**Test.** The trial itself. `zones` then fetched each new key 1.00 times. A second model read the change: it only delays that herd, and keeps its limit, keys and seeds.

**A wrong guess.** [The audit of 0.9.0](../audit-of-0.9.0.md) put a count of 1.37 down to homes that waited for a core. That run may have had this cause too.
