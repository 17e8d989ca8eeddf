# An idle server refused pages of a low priority

Found by a tester, with eight kinds of page at 121 lookups a second. Pages seven priorities below the first kind lost 36 to 42%, as "this server is too far behind". From fifteen down, every page was refused.

The gate's limit, and the times that a page may wait, shrank fourfold with each priority, with no floor. On a loop that is 1 ms late, that left 67 pages three priorities down, and none at seven.

`ProcessorGate.weightOf` now shrinks them to a sixteenth as before, and from there towards a thirty-second. The lowest priority so has room for over 135 pages on that loop. Each priority still has less than the one above, and that is enough to keep their order, since all are compared with one count of waiting pages.

Opening the gate to every priority while the loop is prompt was rejected on paper. A flood of minor pages would then be let in whole whenever the loop's lateness dipped under the line.

`ProcessorGateTest.anIdleServerAdmitsAHundredPagesOfAnyRankAtOnce` shows it.
