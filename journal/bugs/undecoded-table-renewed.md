# A table whose writes are not decoded passed the proof

**Found by** a model-run reading of the PostgreSQL connector, and shown by its test.

**Showed as** a feed that went on following a table with another access method.

**Cause.** The proof asked only whether a table was ordinary and logged. A columnar table's writes are not in the stream, and a table that
Citus distributes is an empty heap.

**Fix.** A table is refused unless the heap's own handler stores it and it depends on no extension, which is how Citus marks its own. The
tests play both; neither extension was run, nor TimescaleDB.

**Cost.** Such a table is served with no feed.

**Test.** `CatalogTest.aTableThatAnotherAccessMethodStoresIsRefusedAtAnyTime` and `aTableThatAnExtensionTakesOverIsRefused`.
