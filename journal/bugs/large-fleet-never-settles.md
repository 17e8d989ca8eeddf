# A fleet of 500 servers or more never settled

**Found by** an independent, model-run test on real machines.

**Showed as** 5,500 segments and 120 dials a second from each of 1,000 idle servers, and 6,000 log lines from one in two minutes.

**Cause.** Every server dialled every other at once, and each link was answered with a cell's names and a policy. That filled the network. Links that were only slow closed after 4 s, and were dialled again.

**Fix.** Dials wait in a window that shrinks when handshakes are slow. Servers learn of each other by a census, keep one quiet link between cells, and wait longer before closing it. [The decision](../upkeep.md) has the steps and the costs.

**Tests.** `MeshTest`, `RedialTest` and `PulseTest`.
