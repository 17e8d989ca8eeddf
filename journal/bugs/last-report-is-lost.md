# A server's last report was now and then lost

**Found by** `QuestionsTest.aDropFailsWhileAServerWithNoPeersIsAway`, once, on full cores. The controller counted a server that had stopped cleanly as unheard.

**Likely cause.** The report is queued on its loop just before the loops are told to end. A Netty loop that sees that after reading its sockets closes them before it runs its tasks. We first guessed that a long queue of tasks would do it, but that lost nothing.

**Fix.** Closing the network first waits until that loop's queued tasks have run.

**Test.** `LastFrameTest`, which lost its frame before the fix.
