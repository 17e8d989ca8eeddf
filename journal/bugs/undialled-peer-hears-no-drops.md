# A server that its peers could not dial heard none of their drops

**Found by** an independent, model-run check of clients' records. Behind a wrong `--advertise` or a firewall, a server read from its peers, and served 100 of 100 dropped values 15 s later.

**Cause.** A server's peers were only those that it had dialled, and drops and verdicts go only to peers.

**Fix.** A server that dials in and greets is a peer too, and is asked on its own link if there is no other. Hubs are still chosen among the dialled.

**Cost.** A peer leaves the cell when both its links have closed, and not the first.

**Test.** `SeedTest.dropsCrossBothWaysThoughOneServerCannotBeDialled`.
