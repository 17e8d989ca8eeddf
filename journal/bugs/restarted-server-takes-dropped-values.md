# A drop that waited in a paused server's socket passed for a new one

**Found by** an independent, model-run test of drops and spot checks.

**Showed as** dropped values on a restarted server, for about 1.2 s after a paused peer woke, in 5 of 10 rounds.

**Wrong guess.** That the restarted server was ready before it had heard the drops. The woken peer served the same values for the same 1.25 s, which is a lease less the deadline and one hop. The restart only emptied a cache, so that it asked that peer.

**Cause.** A receiver dates a drop by its age when it was sent, and [relies on the sender](delayed-drop-outlives-bound.md) to say if the frame was slow. An idle link stays open for 20 s, so the drops were sent to the paused peer, and the link then closed. The peer read them on waking, after its feed had renewed the values, and nobody corrected it. It had heard, so others trusted it.

**Fix.** The receiver ends a drop's value at once if it has itself just been held up, or if the sender's link closes within half a second of the frame. A gateway tells its cell to do the same.

**Cost.** Keys that are dropped within half a second of a stall, or of their sender's stop, miss once where they would have been refreshed ahead.

**Tests.** `DropDeliveryTest.aDropThatWaitedForAPausedServerIsOverdueThoughItsSenderIsGone` and `aDropThatArrivesAsItsLinkClosesIsOverdue`.
