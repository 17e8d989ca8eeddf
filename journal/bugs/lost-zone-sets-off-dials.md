# A lost zone set off a storm of dials

**Found by** an independent, model-run test of [216 servers on real machines](../large-failures-at-scale.md).

**Showed as** 8 to 20% slow pages in the window of a zone's loss. The same loss cost 1.2% when no socket closed.

**Cause.** Each survivor dialled each of 72 lost peers about four times in the first second, on the loop that serves pages, and in code that had never been compiled.

**Fix.** A server's lost peers share one pace of ten dials a second. That alone would be slow to find a returning zone, so a peer that dials in is dialled at once, and so is each server that it names.

**Cost.** If a split heals and neither side has restarted, the first link still comes within a second or two. A single link that breaks while many peers are lost waits its turn, which is 7 s with 72 of them. The pair's other link serves meanwhile.

**Test.** `RedialTest`.
