# Servers that had been let go confirmed a drop that then came undone

**Found by** an independent, model-run test of drops, on real processes. 0.9.0 has it too.

**Showed as** 97 to 134 of 200 dropped values served from disk, in 4 of 7 runs. Two of four servers were paused 58 s apart, or one of three was paused and a newcomer later joined it. The rest lost power. The paused servers woke, confirmed a drop and lost power. The rest returned first.

**Cause.** The running side's majority shrank with each peer that it let go. The other side counted the old fleet and any newcomers. So both sides could think that they had enough. This was the second hole in [the rule of the majority](forgotten-server-confirms-drop.md), which the model left out.

**Fix.** [The majority is gone](../letting-go.md). A silent server stays on the rolls for 10 minutes, and a server that has been paused for 20 s must prove itself as if it had restarted.

| on real processes, one run each | before | after |
| --- | --- | --- |
| Two servers paused 58 s apart | `OK`, and 164 of 200 old values | `NOTDURABLE`, and none |
| One paused, and a newcomer | `OK`, and 134 of 200 | `NOTDURABLE`, and none |
| Two paused 630 s apart, so that both are let go | Not run | `NOTDURABLE`, and none |

In each run after the fix, the drop was confirmed within 0.1 s of the rest being ready. The old values were counted after one more power cut.

**Cost.** A power cut within 10 minutes of losing a server for good discards the disks.

**Test.** `QuarantineTest.serversThatWereLetGoInTurnConfirmNoDropThatComesUndone` and `aNewcomerDoesNotAdmitAServerThatWasLetGo`. The model finds the bug with `WITH_A_MAJORITY`.
