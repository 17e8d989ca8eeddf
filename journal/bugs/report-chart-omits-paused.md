# A report's chart left out a paused server's pages

**Found by** an independent, model-run test of the dashboard in a browser.

**Showed as** a chart that peaked at 885 ms under a headline of 6.6 s. Time with no controller was blank, and old figures were said to be
from the end of the run.

**Cause.** The chart took each window when its line of progress was printed, before a paused server's pages had ended.

**Fix.** It takes the windows from the final scores. The time after the last controller is shaded, and the table says when it is from.

**Cost.** None.

**Test.** `SimulateCommandTest.aReportChartsThePagesOfAPausedServer`, and "the time after the last controller" in `dashboard.mjs`.
