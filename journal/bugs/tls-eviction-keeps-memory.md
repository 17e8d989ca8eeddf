# With TLS, clients held 3.4 GB against a limit of 256 MB

**Found by** an independent, model-run test of the sidecar.

**Showed as** 3,400 MB held for 160 paused clients that had each asked for 20 MB. With no TLS the limit held, but the process still grew to 1,569 to 1,685 MB beyond its cache, where 1,536 is promised.

**Cause.** A client that was closed for its memory stopped counting at once, but Netty waited 3 s to send TLS's goodbye behind the unsent reply. Links closed as late. Apart from that, a client was closed only after the rest of its loop's turn, and glibc kept over 100 MB of freed buffers.

**Fix.** Such a client is closed from below TLS, and at once if it is on the same loop. No TLS connection waits more than 1 ms for its goodbye. The launcher has glibc return large buffers as they are freed. A burst then still peaked at 1,555 to 1,563 MB, since an idle process takes 1,200, so the limit is now 192 MB.

**Cost.** The client that holds most is closed 64 MB sooner. A buffer over 128 KB that Netty does not pool is mapped afresh each time. That was not timed.

**Test.** `ClosingTest.aTlsClientThatIsClosedForItsMemoryGivesItUpAtOnce`. The size of the process was measured by hand.
