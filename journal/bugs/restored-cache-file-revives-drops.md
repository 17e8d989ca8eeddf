# A cache file that was restored from a copy was reattached

**Found by** a model-run reading of the code. It was shown in a unit test, and not on real processes.

**Cause.** A kept cache catches up from its feed and its peers. If the feed omitted a change, a later run dropped the key, and no peer remembers that, an older copy of the file serves the dropped value.

**Fix.** A clean stop seals the file with the time of its last change, which only the kernel sets. A file whose time differs is discarded. A token in a second file would miss the restore of a whole directory, and the inode would miss a copy in place.

**Cost.** A file that is moved, relabelled or given another owner starts empty. The audit used to require that an old copy be reattached, and now requires that it is not.

**Test.** `CacheMemoryTest.aFileThatIsRestoredFromACopyIsNotReattached`. `aDamagedFileGivesAllItsEntriesOrNone` now seals each damaged file, so that it still tries the checksums. So do the audit and the chaos runs.
