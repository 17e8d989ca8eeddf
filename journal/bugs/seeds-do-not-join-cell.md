# With seeds and no controller, other servers never found each other

**Found by** an independent, model-run test of the core and the cluster.

**Showed as** 1,100 fetches of 500 keys, in a cell of five with one seed.

**Cause.** Nobody passed on addresses.

**Fix.** A server answers a hello with the names and addresses of the others that have dialled it. Each new link still has to pass the handshake's check of the fleet.

**Cost.** The peer link is in format 2.

**Test.** `SeedTest`.
