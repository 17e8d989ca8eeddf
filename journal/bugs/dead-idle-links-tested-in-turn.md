# Idle connections that had been dropped were tested one after another

**Found by** a model-run reading of the connectors.

**Showed as** four timeouts in a row in a unit test. Each is 1 to 2 s for PostgreSQL or Redis, after a firewall has silently dropped a quiet source's connections.

**Cause.** A link that failed its test said nothing of the others.

**Fix.** Those that have been idle for as long go with it, untested. The first lookups after such a drop still wait for one timeout.

**Cost.** A sound link may be replaced.

**Test.** `LinkPoolTest`.
