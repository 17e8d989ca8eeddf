# Annotated entries outlived their time to live

**Found by** an independent, model-run test of the cache annotations, as a lead.

**Showed.** With `time-to-live=4s`, a value was still served after 4 s. A longer `max-staleness` ignored the setting altogether.

**Cause.** The time to live limited only renewals, and the last renewal lasts for a whole bound.

**Fix.** Renewals end one bound sooner. A time to live that the app sets also caps `max-staleness`.

**Cost.** An app that sets both gets the shorter. A time to live of under 2 s counts as 2 s, which is the shortest bound that the engine has.

**Test.** `AppSetupsTest.noEntryOutlivesItsTimeToLive`.
