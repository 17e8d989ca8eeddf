# A restart on a full disk held the capacity twice

**Found by** an independent, model-run test of the operator's tools.

**Showed as** 5,259 MB for a cache of 2,048 MB.

**Cause.** The native library could not be unpacked, so the server took private memory. The code that would have deleted the old file needed
that library too.

**Fix.** Finding and deleting the file needs only Java.

**Cost.** That start is still a cold one. Keeping the cache would take a library that ships unpacked.

**Test.** `CacheMemoryTest.aServerThatCannotMapItsFileFreesIt`.
