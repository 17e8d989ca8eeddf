# Many Kafka feeds could fill the heap

**Found by** a model-run review of what grows with the number of backends.

**Cause.** Each feed had limits of its own: 16 MB of unpublished changes, 128 MB of Debezium's transactions, 8 MB of their ids and 1 MB of probes' places.

**Fix.** Changes and transactions are charged to the process's budget. With no room, changes are published early, and a transaction resets its feed. Ids and places start small, and share a sixteenth of the heap.

**Cost.** With many feeds, a server that returns after a long time, or a connector that repeats much, is likelier to cost a reset.

**Test.** `ManyFeedsTest`.
