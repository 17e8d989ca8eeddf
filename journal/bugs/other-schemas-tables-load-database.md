# Other schemas' tables made a Kafka feed load its database

**Found by** an independent, model-run test of the Kafka and database fixes. It was never released.

**Cause.** A fix read InnoDB's ids in place of the server's counters. [That fix's file](temporary-table-stops-kafka-feed.md) has the figures.

**Fix.** That fix was undone.

**Cost.** Any `TRUNCATE` on the server drops the entries again.

**Test.** None, since the code is gone.
