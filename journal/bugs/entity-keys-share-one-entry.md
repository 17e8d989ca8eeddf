# Keys with one hash code shared one entry

**Found by** an independent, model-run test of the cache annotations.

**Showed.** 400 reads of 20 keys made 400 queries.

**Cause.** A key of the app's own class was spelt by its hash code alone.

**Fix.** Keys that are seen to share a hash code are numbered. Numbering all such keys would have capped every cache of them at the size of that map.

**Cost.** Up to `maximumSize` colliding keys stay on the heap.

**Test.** `LoadsTest.keysThatShareAHashCodeHaveEntriesOfTheirOwn`.
