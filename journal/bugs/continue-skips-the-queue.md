# `100 Continue` was sent out of turn, or not at all

**Found by** a model-run test of pages over HTTP.

**Showed as** 372 MB and a stall of 11 s, from a flood of `Expect` with no secret. Pipelining that header cut 7 of 831 connections, and HTTP/2 never answered it.

**Cause.** Netty's handler wrote the interim reply at once, past the outbox and before the secret was checked. It could land inside a streamed reply.

**Fix.** It is a reply like any other, in both versions, and a refused request gets none.

**Cost.** A refused request that has `Expect` ends its connection.

**Test.** `ConnectionsTest.leaveToSendABodyFollowsTheRepliesBeforeIt` and `curlIsGivenLeaveToSendItsBody`, and `StrangersTest.aStrangerIsNotInvitedToSendABody`.
