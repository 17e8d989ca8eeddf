# Closed connections held their TLS state in the handshake queue

**Found by** reading the code, in a model-run review of the links.

**Showed as** nothing on real processes. In a test, a closed connection's TLS engine stayed reachable from the queue.

**Cause.** Open connections are limited, on a link's port and on a sidecar's. But a closed one's step stayed queued until the thread reached it, so clients that kept greeting and closing were not.

**Fix.** The step is cancelled at the close. What stays queued is an empty task of a few dozen bytes.

**Cost.** None.

**Test.** `SecurityTest.aClosedConnectionLeavesNothingOfItsHandshakeInTheQueue`.
