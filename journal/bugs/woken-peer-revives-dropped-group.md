# A peer that woke revived a dropped group

**Found by** an independent, model-run check of clients' records.

**Showed as** dropped values on both servers of a cell, for 1.2 s after one woke from a pause of 8 s.

**Cause.** The drop [waited in the paused server's socket](restarted-server-takes-dropped-values.md), and passed for a new one. The feed then renewed the group's entries up to that false date.

**Fix, cost and tests.** They are that bug's.
