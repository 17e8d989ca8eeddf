# `status` found no controller in the chart's fleet

**Found by** an independent, model-run test of the operator's tools. Its connection was refused.

**Cause.** It dials port 7401, and the chart gave controllers 7301.

**Fix.** The chart's controllers serve HTTP on 7401. The test is `kubernetes/test_chart.py`.

**Cost.** Change your own scrapers and port forwards for controllers to 7401.
