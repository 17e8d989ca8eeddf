# One bulk update ended a relay that followed several backends

**Found by** an independent, model-run test of the PostgreSQL connector.

**Showed as** `OutOfMemoryError`, twice in two starts, when eight backends watched a table in which 700,000 rows changed.

**Cause.** Each feed let itself hold a quarter of the heap in keys, and stopped counting them before they were published.

**Fix.** Keys are charged to the process's one budget before they are held, and until they are published. With no room, the feed's largest
open transaction counts as changing every key.

**Cost.** One feed holds at most 128 MB of keys on the shipping heap, and several that read one bulk write get less each. Those that run out
drop their entries.

**Test.** `PgOutputTest.feedsThatReadOneBulkWriteShareOneBudget` and `theLargestOpenTransactionMakesRoomForASmallOne`.
