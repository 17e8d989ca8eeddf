# A controller that came back told a false history

**Found by** an independent, model-run test of the dashboard in a browser.

**Showed as** another controller's takeover dated at this one's start, a drop to no pages, and a healthy server logged as unheard.

**Cause.** The dashboard recorded a controller's first rounds, in which it has old reports or none.

**Fix.** For 5 s after a start or a gap, rounds in which it is still listening are left out of the charts and the timeline. A leader that is
found then "leads", and is not said to have taken the lead. The headline and `status` still show such a round, with the role as listening.

**Cost.** The gap in the charts is a second or two longer.

**Test.** `LogsTest.aControllerThatHasJustStartedChartsNoDropInPages` and `aLeadThatWasTakenUnseenIsNotDated`.
