# A working gRPC connection was given up before its successor had opened

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. At a service's limit of connections, 211 of 400 lookups failed.

**Cause.** Every 10 s, `enterIdle` took the connection out of use.

**Fix.** `Instance` opens a second channel, and turns to it once it is ready, or once a call on the first has been cut off.

**Test.** `GrpcConnectionsTest.aConnectionStaysInUseWhileItsSuccessorCannotOpen`.

**Cost.** Two connections are open for about a second in every ten.
