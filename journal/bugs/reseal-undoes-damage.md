# The lab counted a healthy cache file as damaged

**Found** by a model-run review of the lab's faults.

**Cause.** `CacheFiles` flipped a bit near a file's end, then wrote a new time into its seal. That overwrote the one flip in 32 that hit the time's 8 bytes.

**Fix.** Such a file is not resealed. The random draws are the same, and it costs users nothing.

**Test.** `CacheFilesTest.resealingNeverUndoesAFlippedBit`.
