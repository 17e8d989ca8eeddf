# A JSON-RPC call with no response was "not found"

**Found by** a model-run test of services' replies, on real processes.

**Showed as** 20 of 20 keys on a failed shard "not found".

**Cause.** A key with no item was absent, whatever had been declared.

**Fix.** Where every key is owed an item, a key fails once a reply with room for it has none. That is under batched calls, and under a declared `absent`.

**Cost.** A service that marks some absent keys and leaves others out needs `or omitted` at the end of `absent`.

**Test.** `ReplyRulesTest.aKeyWithNoItemFailsWhereEveryKeyIsOwedOne`.
