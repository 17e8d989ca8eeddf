# One unexpected error ended a disk's reads or writes for good

**Found by** a model-run review of the code. It was not seen on a real disk.

**Cause.** The thread that takes the kernel's results left at any error but `EINTR`, while new reads still went to the kernel. The writer's calls caught only `IOException`, so after any other failure no callback ran, and no sync ended again.

**Fix.** When results can no longer be taken, the reads under way and all later reads go to the pool of threads, with a warning. An unchecked exception, or a lack of direct memory, counts as a failed read or write.

**Cost.** None.

**Test.** `KernelReadsTest.readsGoToTheFallbackOnceResultsCanNoLongerBeTaken` and `FileDeviceTest.aCallThatThrowsAnUncheckedExceptionIsReportedAsFailed`.
