# Zones that restart with their controller meet late

**Found by** an independent, model-run check of a record of clients' requests. It was seen once.

**Showed as** a value that was served 2.2 s after another zone had dropped it. That drop was answered `NOTDURABLE`. All servers and the only controller had restarted together. Both zones were ready and reporting 2.6 s before the controller led, and met only then.

**Cause.** `Controller.direct` sends no map while the controller is listening.

**Open.** The test passes if that condition is taken out, but this was not tried on a fleet. A map also says how a zone is cut into cells and how large each is, and a controller that is listening may have heard only some of the servers.

**Test.** `FirstMapTest.aZoneLearnsOfTheOtherWithinTwoSeconds` is expected to fail. A first draft had servers report at every tick, and passed: the wait also depends on how soon a report echoes the controller's tick.
