# A touch on a chart froze every readout

**Found by** an independent, model-run test of the dashboard in a browser.

**Showed as** figures that stayed at one time after a finger had scrolled from a chart.

**Cause.** A finger points as a mouse does, but only a mouse that left the chart let go.

**Fix.** A scroll lets go, and so does a tap beside the charts.

**Cost.** None.

**Test.** "a finger that scrolls from a chart" in `dashboard.mjs`.
