# A clean stop reset connections that the kernel had queued

Found by a reading of the code. The kernel completes a client's handshake before the server accepts it, so the client may have sent a request by then. Closing the listening socket resets every such connection. A loop that is busy when the stop comes can have hundreds.

`AcceptQueue` now accepts until the queue is empty and closes the socket in the same task, and then waits until each loop has set its new connections up. They are drained as any other is. Netty has no call that accepts at once, so on epoll it goes to the socket itself.

A handshake that is on its way at the moment of the close is still reset, as with any server. A filter that drops new `SYN`s for a round trip first would spare it. But each client that dialled in that time would wait a second for its refusal, so that was not built.

`AcceptTest.aStopTakesTheConnectionsThatTheKernelHasQueued` shows it.
