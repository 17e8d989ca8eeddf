# One file that hung held up every secret's rotation

**Found by** an independent, model-run test, as a lead from the code.

**Cause.** `Reread` polled all files on one thread.

**Fix.** Each poll runs on a pool that grows. A file has one poll at a time, so it holds at most one thread.

**Cost.** A few more idle threads.

**Test.** `SecretTest.aFileThatHangsHoldsUpNoOther` failed without the fix.
