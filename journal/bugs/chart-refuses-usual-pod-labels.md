# The chart could not be installed with an app's usual labels

**Found by** an independent, model-run test of the operator's tools. The API server refused the Deployment.

**Cause.** `podLabels` overwrote the selector's labels.

**Fix.** A label of the chart's that clashes moves to a key under `tailblame/`, so existing selectors stay the same. The test is `kubernetes/test_chart.py`.

**Cost.** None known.
