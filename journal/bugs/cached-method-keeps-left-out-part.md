# A cached method kept a part that was left out

**Found by** a model-run test of kinds of page in Spring.

**Showed.** A product page left its recommendations out, and a checkout that needs them was given the same cached result 12 s later.

**Cause.** A cached method stores nothing if it looks up a backend, but that is seen only on its own thread. Here the part was asked for before the method, or on an executor. Nothing was written, so no eviction ever ended the value.

**Fix.** A page remembers that it has given out a part that was left out, and no load in that page is then stored.

**Cost.** While an optional backend is down, cached methods that end after the part was left out store nothing, though most never saw the part. Keeping their values for under 2 s would still give a checkout a thin value.

**A part from another page** got past that, since only its own page knew. Now a `Part` that was left out notes each read on the reading thread, and nothing is stored if the thread has made such a read since its page began. Encoding a value reads the parts in it.

**What is left, and why.** Another thread, or an earlier page, can turn the part into a string and hand that over. The cache then sees the same calls as if the string had never met a part. To be right in the first case it must refuse both, and the app may keep the string for any time. So the only safe rule is to store nothing in a process that has ever left a part out. Even a rule of 2 s would turn every cached method off while one optional backend is down, and so move the overload to the database.
The same goes for an unread part inside an object that stays on the heap, which tailblame does not look into. That part at least still says that it was left out.

**Tests.** In `CacheableSetupTest`: `aValueIsNotStoredIfItsPageLeftAPartOutOnAnotherThread` and `aValueIsNotStoredIfItIsMadeFromAPartThatAnotherPageLeftOut`. The case of a worker was [mended later](checkout-gets-cached-thin-value.md).
