# `pool: true` did nothing while no controller led

**Found by** an independent, model-run test of the controllers and the allocator.

**Showed as** 400 fetches for 200 keys on two servers, ten seconds after the edit.

**Cause.** A backend pooled only if the last policy said so too, and only a leader replaces that.

**Fix.** A policy that may merely echo the server's own earlier setting no longer overrules the new one. A server that is restarted on such
a saved policy still waits for a leader, since it cannot tell that from a controller's own choice.

**Cost.** None.

**Test.** `PoolEditTest`.
