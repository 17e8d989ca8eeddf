# One disk gave the losing side's policy to a restarted cell

**Found by** an independent, model-run test of the fixes to the controllers.

**Showed as** three servers dropping their leader's policy for that of a fourth, after a split and a power cut.

**Cause.** The first [catching up from peers](known-R20.md) took any one peer's higher version.

**Fix.** Only a later policy of the same controller is taken at once. Otherwise the server waits out its 2 s, and takes the newest of whichever
controller most servers have theirs from, itself included.

**Cost.** An empty disk gets its peers' policy just before it is ready, and not as soon as they link. A tie goes to the higher version, since one
stray peer looks just like one good peer beside an old disk.

A later policy of its own controller is taken even if most peers run a lower one of another, so a server can follow a split's loser until a controller leads.
That is kept: its disk may be an old copy, and if it had run that policy, going with the others would be going back. No order of peers lowers its version.

**Undone.** The vote let [policies go back](restart-takes-policy-back.md), which is worse, so the vote and its test were removed.
