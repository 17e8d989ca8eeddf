# A node-redis client that had been moved never reconnected

**Found by** an independent, model-run test of a tier. With `--balancer`, one SIGKILL of a server failed every later command of its default node-redis 6.4 clients.

**Cause.** On `MOVING`, the library connects a temporary client, takes its socket, and destroys it. That socket still runs the destroyed client's handshake when it reconnects, which never ends. A server sent `MOVING` every 20 s. Our test had moved and restarted servers, but never lost a connection after a move.

**Fix.** Only a library that has been shown to bear a move is moved: Lettuce and ioredis. Asking for notifications no longer counts as proof. `BalancedTierTest.aNodeClientReconnectsAfterALossThoughItsConnectionWasDueToMove` failed before, and its twin shows that Lettuce recovers.

**Not chosen.** Closing an idle node-redis connection rejects a command that crosses the close. Leaving out only node-redis would miss one with `disableClientInfo`, and would trust libraries that nobody has tried.

**Cost.** node-redis stays on its server, as Jedis does, and can fail a command when that server stops.
