# Rotating a Redis password drops the entries

**Found by** an independent, model-run test of the operator's procedures, on real processes.

**Showed as** all 200 unchanged keys fetched again after `ACL SETUSER cache >new <old`.

**Cause.** The feed resets whenever Redis's count of that command rises, since it may change what the source can read.

**Open.** No fix has been tried. The feed could check whether its user can still read its prefix.

**Test.** `FeedGuardsTest.aNewPasswordCostsNoEntry` is expected to fail.
