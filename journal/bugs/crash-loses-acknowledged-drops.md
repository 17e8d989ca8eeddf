# A crash lost drops that had been acknowledged

**Found by** an independent, model-run check of clients' records. A server that took about 1,000 drops a second was killed. Its peer went on serving 3 to 8 values whose `TB.DROP` had said OK.

**Cause.** Drops wait up to 10 ms to share frames, but the OK left at once.

**Fix.** Such drops go ahead to one server in the event loop's next turn, and the OK waits for that write. One server is enough, since [every server passes drops on](../drop-log.md).

**Also considered.** Waiting for that server's answer would cover a lost machine too, but lookups on the same connection would then wait for an absent peer.
`invalidate` does not wait for the write: an app that dies just after that call could as well have died just before it.

**Test.** `DropDeliveryTest.dropsOutliveACrashOnceTheyAreSaidToHaveLeft`.

**Cost.** `TB.DROP` takes one more turn of the loop, and up to one more frame and answer.

**Still open.** `dropsOutliveAMachineThatIsLostBeforeItsFramesLeave` is expected to fail. A wait for the answer would need a limit, and the frames of a machine that is cut off and then lost never leave. So the wait would close only the moment between a write to the socket and the wire.
