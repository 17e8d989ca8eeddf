# A deploy of under a second leaves stale values

**Found by** a model-run test of deploys. 0.9.0 has it too.

**Showed.** A service with its log in memory was replaced for 0.7 s, and then rolled back. The new process took a write, and answered its one poll slowly. The old value was read 2.5 s after the write if that poll took 3 s, and for the rest of the run if it timed out. It did not show with 1.4 s on the new process, or through a relay.

**Cause.** The next poll reaches the old process, which has seen no gap of 2 s, and so vouches.

**Open, and not tried.** A feed could vouch for nothing while an earlier poll is open, and reset if that poll is given up. Every lost poll would then cost the backend its entries. A process that comes and goes between two polls would still be missed.

**Test.** `DeployTest.aDeployThatOnlyAnUnansweredPollReachedIsNotVouchedFor` is expected to fail.
