# A returning server kept dropped values when only deputies could tell it

**Found by** an independent, model-run test of the core under faults. A server was away with a kept cache while another took over 4 MB of drops, and was then replaced. On its return it served 300 of 300 dropped values, and handed them to its peers.

**Cause.** Only the dropping server ever said that its log had lost drops. A deputy whose log had wrapped passed on what was left. Drops that were lost before they could be lodged were skipped with no word.

**Fix.** A deputy reports a loss as the dropping server does. In place of drops that it could not lodge, a server lodges one drop of every key, once the peer is out of reach or the server itself stops. That needs no new message.

**Test.** `DropLogLimitsTest.anAbsentServerHearsOfLostDropsThoughTheDropperHasGone`, with a burst and with a stream.

**Cost.** A deputy keeps one log for all absent peers. So a second peer that is behind at that moment gives up the backend's entries too, and so may one that had heard from the dropping server.

**Since then,** [a log that every server holds](../drop-log.md) has replaced deputies and repeats.
