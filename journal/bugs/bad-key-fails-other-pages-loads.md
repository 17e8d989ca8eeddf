# One bad key failed other pages' loads

**Found by** a model-run test of the embedded API.

**Showed.** 7 to 19 pages in 15 s, with only good keys, failed with another page's exception.

**Cause.** A bulk loader's exception failed every key of its call, and so every page that had joined one.

**Fix.** The call is made again in halves, on a ration that successes and time refill. At first each success earned two splits, and a service with one shard of four down got 12,396 calls in place of 214. Now a good half only gives its own split back.

**Cost.** Good keys beside a bad one wait for up to log2 of the batch's size in further calls. A loader that throws for all keys gets 128 extra calls, and then four a second. Past the ration, a call still fails all its keys.

**Test.** `LoaderLoadTest.aKeyThatMakesABulkLoaderThrowFailsNoOtherKey` and `aBulkLoaderThatFailsForEveryKeyIsNotCalledForEach`.
