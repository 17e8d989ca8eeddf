# Delays were taken for queues, and some queues were missed

**Found by** seeded tests in virtual time.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A backend that slowed in a surge had pages refused. | After one step, values return in order of latency, as if they climbed. | A leap to a plateau is a delay. | `MisjudgedLoadTest.noPageIsRefusedAtABackendThatSlowsDuringASurgeButHasRoom` |
| A delay that raced to just inside the deadline failed lookups. | A budget started on a rising wait, from a throughput that the rise itself had lowered. | No budget starts before lookups fail. | `OverloadOrFaultTest.aDelayThatRacesToJustInsideTheDeadlineFailsNothing` |
| A gradual delay started a price at a quiet server. | Its usual rate rested on 40 bursts, and was low by chance. | Fewer bursts allow more extra fetches. | `RandomTroubleTest.aGradualDelayFailsNoLookupThatWouldBeServedWithPacingOff` |
| A slow shard with nine tenths of the keys got a budget. | A quarter of the answers had to be as usual. | 4% will do, while the backend keeps up. | `OverloadOrFaultTest.aSlowShardThatHoldsMostKeysStartsNoBudget` |
| A surge behind busy connections started no price. | The wait at the backend stayed short. | The wait for a connection has a price. | `LargePagesTest.aSurgeIsFoundThoughTheBackendHasNearlyAWorkerForEachConnection` |
| The excess of a long surge timed out. | Under a budget, a page with one miss waited for a turn. | It is refused at once. | `MisjudgedLoadTest.theExcessOfALongSurgeIsStillRefusedAtOnce` |

The test of a gradual delay used to allow no failure at all. In two of its twenty fleets, one answer passes the deadline with pacing off too, so it now compares the two.

[One limit](../one-limit.md) has the figures.
