# Absent keys time out at a batch service that takes over half the deadline

**Found by** an independent, model-run test of [the proof of absence](witness-times-lookups-out.md). 0.7.0 served them, but [gave "not found" for keys that exist](short-batch-gives-not-found.md).

**Cause.** A reply with items may have been cut short, so its absent keys take a second request.

**Fix.** `SlowAbsences` remembers up to 32,768 keys whose absence took over 50 ms to prove. Each is next asked for apart from the other keys, and at the same time, so one empty reply settles it. A key whose absence a feed may renew is left with its neighbours, whose items are its proof.

**Left.** An absent key's first lookup, and any whose empty reply needs a witness. A service that has only `a`, and one that stops after `a` because `b` is large, send the same bytes. Three cures were rejected, and none was built:

- Believing a reply that is shorter than earlier ones when time is short. A large item or a lowered limit then gives a wrong answer.
- Asking for each key alone while the service is slow. That multiplies the requests to a service that may be slow from load.
- Sending the second request early. Its keys are not known yet, and promise 5 allows one request for each.

**Cost.** 64 KB for each slow source. A key that has since been created takes a request of its own, once.

**Test.** `AbsentKeysTest.atASlowServiceAKeyThatWasAbsentIsSettledWithoutWaitingForItsNeighbours` failed without the fix. `anAbsentKeyIsServedThoughOneRequestTakesOverHalfItsTime` is expected to fail.
