# A move came between a drop and its read-back

**Found by** an independent, model-run test of a tier with 10 ms between servers. One client wrote, dropped the key and read it back. With `--balancer` it got the old value 6 times in about 36 moves, and with no moves never.

**Cause.** A drop is answered once it has left for the peers. The server then sent its client to a peer that had yet to hear.

**Fix.** A client is not moved within the freshness bound of its last drop, and is asked again at its next age. A drop that crosses the notification is answered after that bound. The test is `BalancedTierTest.aClientReachesNoOtherServerWithinTwoSecondsOfItsDrop`.

**Not chosen.** Waiting for every server to confirm would make each drop as slow as the furthest or sickest server. Never moving a connection that has once dropped would leave most shared connections unbalanced.

**Cost.** A connection that drops a key at least every 2 s stays where it is. A drop that crosses a move holds up the pages behind it, which may fail.
