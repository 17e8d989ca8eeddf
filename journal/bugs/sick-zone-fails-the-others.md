# One zone's trouble with a backend failed the other zones' lookups

A backend took 280 ms, and gave errors to one zone alone. About 30% of the other zones' cold lookups timed out, for as long as that lasted.
They asked the owner first, and then had no time for a fetch of their own. Nothing learned from the errors.

A home now stops asking a cell for a backend for 30 s, once three keys in a row have failed there or come too late. It does so only while its own fetches
are in time, since a backend in overload would otherwise get a fetch from every cell. The lookups that show the trouble still fail, again after each 30 s.

On six real servers, in one run each, the healthy zones' failures from 3 to 8 s into the trouble fell from 70 to 0. They still had 22 in the first 3 s.
While a cell was not asked, each key was fetched 1.6 to 2.2 times.

Test: `FleetHomesTest.aCellWhoseFetchesFailSlowlyOrComeLateSoonStopsFailingOthersLookups`. Only its case of errors failed before the fix.

Since then that rule has been [replaced](../miss-path.md). A sick zone declines for as long as it is sick, so only the lookups of its first half second fail. Those [have no cure](home-lost-during-slow-fetch.md).
