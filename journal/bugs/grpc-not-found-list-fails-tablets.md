# A gRPC `not_found` list failed two absent keys with "table" in them

**Found by** an independent, model-run test of the connectors. 20 of 20 such lookups failed. 0.7.0 served them.

**Cause.** A repeated field's bytes were joined with nothing between them. No key stood whole in `tablet-1tablet-2`, so the keys were read as the service's words. Keys that are numbers never showed at all.

**Fix.** `ListText` parses the start of the list, and writes each string and number apart. [The rules for words](shop-words-fail-absent-keys.md) changed too.

**Cost.** Up to 4 KB of each list beside the items is parsed, in every reply. That was not timed.

**Test.** `GrpcSourceTest.keysAndDataInAListOfAbsentKeysAreNoError`. Its case of plain strings at first passed without the fix, because the source had seen no reply with several items.
