# Pages in a new HTTP/2 connection's first bytes were garbled

**Found by** a model-run test of pages over HTTP.

**Showed as** Of 26,382 pages on a calm server, 4 had another key's value, 138 were garbled, and 246 were reset or hung.

**Cause.** A calm server moved a new socket to its first loop before the socket spoke. Once it spoke HTTP/2, it was sent back to its own loop, with streams open. Two threads then shared those streams' buffers.

**Fix.** [Sockets no longer move](../one-loop-for-life.md). `Loop.checkThread` closes a connection that another thread touches.

**Cost.** Up to a fifth more processor time on a calm server, and probably under 5%.

**Test.** `StressTest`, under Netty's strictest leak detection. With 0.9.0 made to gather first, all four of its HTTP/2 cases failed.
