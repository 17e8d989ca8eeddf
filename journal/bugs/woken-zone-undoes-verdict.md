# A returning zone hands old values to a server that has caught the feed

**Found by** an independent, model-run test of [the fix for woken peers](woken-peer-undoes-verdict.md).

**Showed as** 30 values that were 15 s old after a cut healed, and 6 after a pause.

**Cause.** That fix trusts a value which a peer says that it fetched. A gateway that passes an ask on to the key's home says so of the home's stored value too.

**Open.** No fix has been tried. The gateway should pass on whether its home fetched the value. The exception for a lookup just after a drop, in `PeerClient.keep`, rests on the same flag.

**Test.** None yet. Three forms of a test in virtual time did not show it. Each had a cell of one that caught the feed, beside a cell of three or seven that never heard the verdict. The cause was found by reading, and may be incomplete.
