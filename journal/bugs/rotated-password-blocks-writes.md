# After a password rotation, evicting writes hung and failed

**Found by** an independent, model-run test of the cache annotations.

**Showed.** A committed write blocked for 30.1 s, and then threw.

**Cause.** The second pool had copied the credentials once.

**Fix.** That pool is deleted, and the queue uses the app's own.

**Cost.** Other instances hear of such an eviction a moment after the call returns.

**Test.** `AppSetupsTest.evictionsUseThePoolsNewPassword`.

That test also passes on the old code, probably because the second pool still held the connection of its start. It must end that connection to show the bug.
