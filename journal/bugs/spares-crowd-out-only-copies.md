# Spares pushed out keys' only copies

**Found by** a model-run test of six servers in three zones, whose memory could hold each key once.

**Showed as** 5.4 to 8.5 fetches for each 100 lookups, where 0.8.0 made 2.6.

**Cause.** A spare, or another zone's copy, was discounted only for peers' uses. Its own server's pages counted in full, and in a small cell those are half of the cell's uses. A new spare was also let in on the same terms as a key's only entry.

**Fix.** Both uses are discounted alike, and a cold spare must be worth eight times what it displaces. The same run makes 0.7 fetches. See [the price of a spare](../price-of-a-spare.md).

**Cost.** 3 to 14% more bytes between zones in the larger simulated fleets, and up to 17% in tiny ones. Among cells, a lookup at its cell's home also reads the fleet's ranking, which we have not timed.

**Test.** `ScarceSpaceTest.sparesAndOtherZonesCopiesLeaveRoomForEachKeysOnlyCopy`.
