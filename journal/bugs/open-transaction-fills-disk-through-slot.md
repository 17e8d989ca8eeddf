# A forgotten transaction made a relay's slot keep the log without limit

**Found by** a model-run review of the limits that the manual excuses.

**Cause.** With no `max_slot_wal_keep_size` the slot is temporary, which bounds it only once its relay stalls. A slot that is being read still keeps the log from the oldest open write. Without our slot, PostgreSQL would remove that log.

**Fix.** The sweeper ends a temporary slot that keeps over 8 times `max_wal_size`. The feed then waits for that transaction.

**Cost.** The entries are dropped, and last under 2 s until the transaction ends.

**Test.** `FeedTest.aSlotThatAnOpenTransactionMakesKeepTooMuchLogIsGivenUp`.
