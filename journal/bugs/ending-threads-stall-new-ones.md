# After a burst of blocked callbacks, no thread could start for over a second

**Found by** the project's CI on a busy machine, where `AppCodeCasesTest.blockedCallbacksHoldUpNoOtherLookup` hung once.
**Showed as** 3 hangs in 109 rounds of a copy of that test and the one before it, with four JVMs on two cores. Each time a lookup had failed at its deadline, and the test waited for a callback that runs only on success.
**Cause.** The test before it leaves 2,048 threads to end at once. `Thread.join` returns before the JVM has removed a thread, and until it has removed them all, `Thread.start` can block.
Stack dumps showed that for up to 1.7 s, while a 10 ms timer in the same JVM was 13 ms late. So the loader got no thread in time.

The product had the same fault. The threads of a burst fall idle together, and so ended together 10 s later.
**Fix.** Idle threads end 10 ms apart. The test waits until the system no longer lists the threads of the test before it, and reports a failed lookup at once.
After a burst of 2,000, with three JVMs on two busy cores, the slowest `Thread.start` took 1,469, 1,561 and 1,889 ms before, and 108, 378 and 396 ms after.
**Tried first.** Each idle thread booked an instant at which to end. A thread that then took a task left its booking behind, so repeated bursts put off the end of idle threads without bound.
**Cost.** The last of 2,000 idle threads stays for 30 s, not 10. When a cache closes with over a hundred such threads, they end 10 ms apart too. Its close then takes its full wait of a second, and the last of 2,000 outlives it by 19 s.
**Test.** `AppThreadsTest.threadsThatFallIdleTogetherEndOneAtATime`, `earlierBurstsDoNotPutOffTheEndOfIdleThreads` and `threadsOfAClosedCacheEndOneAtATime`.
