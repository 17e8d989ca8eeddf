# Each backend's ETags could take 3 MB of heap

Found by a model-run review of the heap's limits, by reading. 256 backends with `etags: true` could take 768 MB.

**Fix.** All backends share one table of 32,768 tags. Each salts its keys' hashes, so none sends another's tag.

**Test.** `EntityTagsTest.manyBackendsShareOneBoundAndNoTags`.

**Cost.** Over two busy backends push out more of each other's tags, and those values are fetched whole.
