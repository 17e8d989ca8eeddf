# A round with no news applied a new limit at once

**Found by** an independent, model-run test of the controllers and the allocator.

**Showed as** a backend losing 27% of the cache a second, where the limit is 5%, when a pause or a lull came while its new ceiling was being
approached.

**Cause.** With no pages, any policy that was not yet within the operator's limits was replaced by the final split. Before that, a silent
server's last report was used again for three rounds, and each lowered the guarantee by a step that grew with the report's age.

**Fix.** The policy in force stands, unless the final split would take nothing from any backend. Reports that have only grown older count as
no news, and their age no longer lengthens a step that starts from the guarantee. A round with fewer pages than usual takes a shorter step.

The first step also began from the guarantee, which is already a step and a half under what is held, so it took up to 12%. It now begins from
what is held.

**Tried and failed.** Mending only the first cause, which still left 19% a second after a pause.

**Cost.** On an idle fleet with full caches, a new limit waits for traffic. A ceiling is approached about a third more slowly.

**Test.** `MissingNewsTest`: `aCeilingThatIsBeingApproachedWaitsThroughARoundWithNoPages`, `aCeilingThatIsBeingApproachedWaitsThroughRepeatedReports`
and `lateReportsDoNotHurryACeiling`; `aNewCeilingIsApproachedFromWhatIsHeldAtFivePercentASecond`.
