# The fleet's p99 left out the time that a page waited to start

**Found by** an independent, model-run test of the controllers.

**Showed as** A p99 of 0.1 ms in `status`, while the clients of a stalling server measured 222 ms.

**Cause.** A page's clock began when it left the queue. The wait was known, but only chose who was blamed.

**Fix.** The clock begins when the request reached the machine. That holds for a long pause too, of which only 250 ms comes off the deadline.

**Cost.** None. The reported p99 is higher where pages wait.

**Test.** `RecordedPagesTest.aPageCountsTheTimeThatItLayUnread`.
