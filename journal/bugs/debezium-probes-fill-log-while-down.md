# Debezium's probes filled PostgreSQL's log while the connector was down

**Found by** a model-run reading of the feed. It was not seen on real processes.

**Cause.** The feed wrote ten probes a second whether or not any came back, and the connector's slot kept them all.

**Fix.** Once none has come back for 30 s, it writes one only as it connects again, every 5 s. A connector that skips any of its backlog skips the first of those probes, so skips still show.

**Cost.** None: the backlog's own probes start the feed again.

**Test.** `ProbeTableTest.probesStopFillingTheLogOnceNoneHasComeBackForHalfAMinute`.
