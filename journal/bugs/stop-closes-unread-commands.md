# A clean stop closed connections whose commands were unread

**Found by** a model-run check of a record of requests, and then an independent, model-run test. 0.9.0 has it too.

**Showed as** 75 to 225 of 300 `GET`s with no reply, in 5 of 8 stops. Each had reached a busy server's socket during a pause of 0.3 s, and SIGTERM came as the server woke.

**Cause.** `Tenure.drain` ended a connection at once. Its task could run before the loop next read its sockets, and a connection that was 64 KB ahead was not being read at all.

**Fix.** A connection ends only after the loop has had a turn at reading it, with room to take more. A client that never lets up is served until the time for draining is over.

**Cost.** A stop takes 5 ms longer, or up to 5 s under a flood of pipelined commands. A connection that the kernel has queued, and the server has yet to accept, is still reset when the port closes.

**Test.** `ClosingTest.aStoppingServerAnswersTheCommandsThatLayUnread`.
