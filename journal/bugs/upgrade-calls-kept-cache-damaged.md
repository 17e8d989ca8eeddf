# An upgraded server calls its kept cache damaged

**Found by** an independent, model-run test of the upgrade from 0.7.0. It was never released.

**Showed as** a warning at each upgraded server that its file "is damaged, or has another capacity". The file was rightly discarded.

**Cause.** A cache file now ends in a seal, which 0.7.0's lack. So their checksum failed before the release was read.

**Fix.** The release is read first. After a rollback, 0.7.0 still gives the wrong reason.

**Cost.** None.

**Test.** `CacheMemoryTest.anotherReleasesTrailerIsKnownThoughItEndsDifferently`.
