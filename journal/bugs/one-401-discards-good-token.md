# One 401 failed every lookup while the token server was down

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. 150 of 150 lookups of other keys failed, though the service still took the token.

**Cause.** A rejected token was dropped before there was another.

**Fix.** Only the rejected request waits for a new token. The others keep the old one until it is replaced or runs out.

**Test.** `RotatingCredentialsTest.oneRejectedRequestFailsNoOtherWhileTheTokenServerIsDown`.

**Cost.** A token that was truly revoked is sent until its successor has come.
