# A half-closed client's reply was cut off

**Found by** an independent, model-run test of the sidecar.

**Showed as** Part of a 10 MB value and then the end of the stream, 20 times in 20, for a client that shut its side after sending.

**Cause.** Netty 4.2.21 takes a socket out of epoll once it waits for no event, and then fails to put it back to wait for room to write.

**Fix.** `HalfClose` gives such a socket a flag that asks for no event and that Netty never clears. It needs a method that Netty does not make public.

**Tried and failed.** Netty 4.2.22 has the same code. Registering the socket afresh would last only until Netty saw the end of input again; that was read, not run.

**Cost.** None.

**Test.** `ClosingTest.aHalfClosedClientGetsRepliesThatOutgrowItsSocket`.
