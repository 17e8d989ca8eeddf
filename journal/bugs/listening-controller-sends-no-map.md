# Zones that restart with their controller meet late

**Found by** an independent, model-run check of a record of clients' requests. It was seen once.

**Showed as** a value that was served 2.2 s after another zone had dropped it. That drop was answered `NOTDURABLE`. All servers and the only controller had restarted together. Both zones were ready and reporting 2.6 s before the controller led, and met only then.

**Cause.** `Controller.direct` sends no map while the controller is listening.

**Fix.** While it listens, a controller adds the map's contacts to the list of servers that it already sends. Servers of this release and of 0.9.0 dial each one on that list, whatever its cell.

**Not chosen.** Sending the map itself passes the test too. But a map also says how a zone is cut into cells, and a controller that is listening may have heard only some of the servers. It could reshape a running zone.

**Test.** `FirstMapTest.aZoneLearnsOfTheOtherWithinTwoSeconds`, which now counts the contacts on that list too. A first draft had servers report at every tick, and passed: the wait also depends on how soon a report echoes the controller's tick.
