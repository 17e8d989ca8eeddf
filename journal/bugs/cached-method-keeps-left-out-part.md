# A cached method kept a part that was left out

**Found by** a model-run test of kinds of page in Spring.

**Showed.** A product page left its recommendations out, and a checkout that needs them was given the same cached result 12 s later.

**Cause.** A cached method stores nothing if it looks up a backend, but that is seen only on its own thread. Here the part was asked for before the method, or on an executor. Nothing was written, so no eviction ever ended the value.

**Fix.** A page remembers that it has given out a part that was left out, and no load in that page is then stored.

**Cost.** While an optional backend is down, cached methods that end after the part was left out store nothing, though most never saw the part. Keeping their values for under 2 s would still give a checkout a thin value.

**Test.** `CacheableSetupTest.aValueIsNotStoredIfItsPageLeftAPartOutOnAnotherThread`.
