# Polls of many HTTP feeds used up the machine's ports

Found by an independent, model-run test of large fleets. With 100 idle feeds, 27,770 ports were in `TIME_WAIT`, and 3,994 of 9,000 lookups were fetched again.

**Cause.** Each poll opens a connection, and we closed it, so its port was held for a minute.

**Fix.** `PortBudget` lets a process close 100 polls a second in that way. It resets the rest.

**Rejected.** Resetting every poll. Python's `http.server` prints a traceback for each, which would be ten a second for one feed.

**Test.** `FeedPortsTest`. It can fail only on a machine that makes over 100 polls a second.

**Cost.** A service may log those resets.
