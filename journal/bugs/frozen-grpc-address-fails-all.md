# One frozen gRPC instance failed the healthy instances' lookups

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. With one of three frozen, 62 to 100% of lookups failed for up to 10 s.

**Cause.** Round robin gave it a third of the calls, and each held a place in `max_calls` for 2 s.

**Fix.** `Instances` has a channel for each address, and picks the connected one with the fewest calls. That replaces our resolver and gRPC's balancer.

**Test.** `GrpcConnectionsTest.anInstanceThatHasFrozenIsPassedOver`.

**Cost.** Each call looks at every address. An instance that fails quickly got more than its share, [until failures were counted](failing-grpc-address-draws-calls.md).
