# If half of an overloaded backend's keys are answered at once, nearly all its other lookups fail

**Found by** an independent, model-run check of clients' requests under faults.

**Showed as** 88 to 100% of the lookups that need a worker failing, where the excess is 68%.

**Cause.** A server cannot tell which new keys will be quick, so a budget holds back both kinds alike. Half the answers are also in time, so
a budget may not start at all. It is a twin of [quick-answers-defeat-budget](quick-answers-defeat-budget.md).

**Open.** No budget can fail only the excess here. To keep the queue short, servers may send 32% of all misses, so 68% fail, of both kinds. With no
budget the quick half is served, and 50% fail. The excess is 34% of all. So starting a budget more readily would serve some of the slow keys, and fail more lookups in all. It would also
throttle a backend that has [one slow shard](slow-shard-throttles-good-keys.md), whose reports look the same.

**Test.** `OverloadOrFaultTest.aQueueThatHalfTheKeysSkipFailsOnlyItsExcess` is expected to fail.
