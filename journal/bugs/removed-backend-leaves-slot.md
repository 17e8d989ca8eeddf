# Removing a database's last backend left its slots

**Found by** a model-run reading of the PostgreSQL connector, and shown by its test.

**Showed as** a lasting slot that stayed, and held the log up to `max_slot_wal_keep_size`.

**Cause.** Idle slots were swept only while a feed followed that server.

**Fix.** After its feed closes, a sweeper goes on until no slot is idle, for 13 minutes at most. Dropping the slot at once would lose it
whenever a backend is only reopened.

**Cost.** A closed feed with a lasting slot keeps a thread, and logs in about once a minute, for that long.

**Test.** `HistoryTest.theSlotOfARemovedBackendIsDroppedThoughNoOtherUsesItsDatabase`.
