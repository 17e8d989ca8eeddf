# A drop from another zone died with its gateway

**Found by** an independent, model-run check of clients' records across zones. A server was restarting with its cache, and its gateway then crashed. The server served 100 of 100 dropped values, and the dropping server took 31 back.

**Cause.** The gateway answered for its whole cell, and then alone held the drop for its absent peer.

**Fix.** A restarted gateway is offered [the drop log](../drop-log.md) again, and offers it to its peers.

**Also considered.** Answering only once the whole cell had heard would have let one dead server hold up every drop.

**Test.** `DropDeliveryTest.aServerThatWasAwayIsToldThoughItsGatewayHasCrashed`.

**Cost.** That of the log.
