# A second start by mistake cut the running server off from drops

**Found by** an independent, model-run test of the operator's tools.

**Showed as** dropped values that were served for up to 3.5 s, after 3 of 7 second starts. Each of those exited, since its port was taken.

**Cause.** The second process joined the fleet before it opened its port for clients. Peers heard of a new address for the name, and closed their working link.

**Fix.** A sidecar tries its port after its warm-up, and before it joins. Trying it before the warm-up would fail a restart whose old process is still stopping.

**Cost.** None. Two running processes must still not be given one id.

**Test.** `OperationsTest.aServerWhosePortIsTakenNeverJoinsItsFleet`.
