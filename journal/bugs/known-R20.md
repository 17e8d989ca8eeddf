# A server's policy goes back with an old disk

**Found by** a review, and shown by an independent, model-run test of the controllers and the allocator.

**Showed as** a server that ran policy 3, and policy 1 after a restart on an old copy of its state directory.

**Cause.** It starts on what it finds, and was ready before anybody had told it better.

**Fix.** It is ready only once a controller that knows the policy in force has answered, and it runs that policy. A directive now says whether its
controller knows, since one that has just started does not. An observing controller gives a new server what the others run. Peers send each
other their policy as a link opens, and a server that no controller answers [goes by what most of them run](restart-spreads-losers-policy.md). No lookup waits.

Controllers and relays have no disk to be old. A controller listens before it issues, and numbers above all that servers report. A relay starts
with an empty log, and refers a reader that it cannot serve to the backend's feed.

**Tried and failed.** Being ready at the first answer of any controller. One that had restarted with the server answered at once, with no policy.

[Opening a sidecar's ports only after the wait](sidecar-waits-for-dead-controller.md) blocked on a policy. Leaving the saved policy unapplied during the wait was turned down: every ordinary restart would then serve on no policy, and a fill from peers would ignore its pins.

A server with `--state` also keeps a copy in shared memory, and starts from the later one. So an old or empty directory matters only after a reboot.

**Open.** After a reboot with no controller and no peer, it still goes back, and no fix is possible. Take a server that last ran policy 1, and one that ran
policy 3 and was given the first one's disk. They see the same bytes and hear nobody, and both must serve. A sidecar's port also answers
before it is ready, on the shares that it found. Until somebody answers it is in that same position, and may not wait.

It also goes back if no controller answers, and most of its cell have old disks from an earlier controller. Two disks with one controller's policy 3, and one with another's
policy 9, are also what a split leaves when the second led one server. The two must then stay on their last policy, and in the first history must take the third's.
Taking the highest version [was tried first](restart-spreads-losers-policy.md). The split needs no damaged disk, so it is the one that is served.

**Cost.** A server whose controllers are all down is ready 2 s later. One that starts with its controllers is ready when one leads, which
takes about 2 s and is given 5. The control link is in format 4, and peers' format 2 has one more record.

**Test.** `FleetTest`: `aServerWithNoSavedPolicyIsReadyOnlyOnceItRunsTheControllers` and the four after it. The open parts are
`aPolicyDoesNotGoBackWithAnOldDiskWhileNoControllerOrPeerAnswers`, `aPolicyDoesNotGoBackWhenMostOfACellHasOldDisks` and
`FirstPolicyTest.aSidecarAnswersNobodyBeforeItRunsThePolicyInForce`, which are expected to fail.
