# A crowd of new TLS clients lost connections

**Found by** an independent, model-run test of the sidecar, from the project's own records.

**Showed as** 3,298 of 4,000 connections lost at a server with one core.

**Cause.** The 10 s allowed for a handshake, and for `AUTH`, included the wait in the server's own queue. So most timed out, each after its costly first step. Steps of closed connections still ran, and peers' links waited in the same queue.

**Fix.** A handshake is timed only while it waits for the client, and `AUTH` from when it ends. Steps of closed connections are skipped. Links have a thread of their own.

**Open.** The last of a crowd still waits for all the handshakes before it: 25 to 27 s for 4,000 on one core. On a busy machine 329 to 1,613 were lost, it seems to the clients' own limit of 30 s, and in two runs another client's longest page took 0.63 and 1.01 s. The wait is the JDK's: a program that does nothing but accept TLS took 33.8 s of that core for as many, on Java 17. A native TLS library was not tried.

**Cost.** One more thread with TLS.

**Test.** `SecurityTest.aHandshakeIsTimedOnlyWhileItWaitsForTheOtherEnd` and `aLinkDoesNotQueueBehindClientsHandshakes`, and `ClosingTest.theTimeToAuthenticateBeginsWhenTheHandshakeEnds`. `OpenBugsTest.aNewTlsClientIsNotKeptWaitingByACrowd` is expected to fail.
