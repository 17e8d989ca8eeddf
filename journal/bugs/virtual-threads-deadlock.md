# On Java 21, lookups from virtual threads deadlocked the app

**Found by** an independent, model-run test of the Java API.

**Showed as** every virtual thread in the JVM stopping for good, after 2 to 20 s of 2,000 pages a second on one processor.

**Cause.** A lookup set a timer while it held its page's monitor, and the JDK's timer has a lock that parks. Before Java 24, a thread that parks inside a monitor keeps its carrier. Those ahead of it in the lock's queue had given theirs up, and needed one to go on.

**Fix.** Starting a lookup takes no lock that parks, so it does not matter whose monitors are held. The timer and the pool of threads for the app's code are now our own, and the connectors' queues are free of locks. Netty's buffer pool still has such a lock. A lookup takes it only inside a monitor, so no lookup waits there without a carrier.

**Cost.** Its effect on speed was not measured.

**Test.** `NoParkingTest`, which counts parks, and so also runs on Java 17.
