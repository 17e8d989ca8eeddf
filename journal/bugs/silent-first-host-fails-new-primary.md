# With a silent first host, lookups on the new primary kept failing

**Found by** an independent, model-run test of the PostgreSQL connector.

**Showed as** 267 lookups failing 10 to 40 s after a failover between two listed hosts, and 232 more after a later reset of the feed.

**Cause.** Every login waited 2 s for the first host. The driver has one timeout for all hosts, so the second then had 1 ms to connect in.
Working connections were also closed for having strayed from the feed.

**Fix.** `Hosts` tries each host alone, and puts a silent one last until it answers a login in the background. It also finds the primary for
a user whose transactions are read-only, for whom the driver took the first host. Straying no longer closes a connection, since [the
looks](known-R6-old-primary.md) do.

**Cost.** A process waits once for a host that has gone silent. A URL's `targetServerType` is ignored.

**Test.** `HostsTest`.
