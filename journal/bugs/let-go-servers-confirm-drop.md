# Servers that had been let go confirm a drop that then comes undone

**Found by** an independent, model-run test of drops, on real processes. 0.9.0 has it too.

**Showed as** 97 to 134 of 200 dropped values served from disk, in 4 of 7 runs. Two of four servers were paused 58 s apart, or one of three was paused and a newcomer later joined it. The rest lost power. The paused servers woke, confirmed a drop and lost power. The rest returned first.

**Cause**, from a reading of the code. The running side's majority shrinks with each peer that it lets go. `isOutvoted`, on the other side, counts the old fleet and any newcomers. So both sides can think that they have enough.

**Open.** No fix has been tried. This is the second hole in [the rule of the majority](forgotten-server-confirms-drop.md), which the model leaves out. That rule should go into the model, or give way to a lease that a let-go server must renew.

**Test.** `QuarantineTest.serversThatWereLetGoInTurnConfirmNoDropThatComesUndone` is expected to fail.
