# A dead machine behind an HTTP name failed lookups once a minute

**Found by** an independent, model-run test of the fixes to the connectors and the server.

**Showed as** 61 of 2,505 lookups failing, each time that the first fix forgot the address and gave it 2 s again.

Each address now first gets 200 ms: see [the dead first address](http-dead-first-address.md) for the cost and test.
