# An edit by rename emptied a backend that had once been added in place

**Found by** an independent, model-run test of the operator's tools.

**Showed as** 100 of 100 keys fetched again, when a header was added by a rename over a minute after the backend had been appended with `cat >>`.

**Cause.** A backend that came from a write in place was taken to be [half written](half-written-source.md) for the rest of the process's life.

**Fix.** A rename completes such a backend only in its first minute. A later file that gives it the same source, with more after it, also ends the doubt.

**Cost.** A write in place that dies at a line's end, and is mended by a rename over a minute later, is an ordinary edit of a source. It takes a restart, and the log says so.

**Test.** `OpenBackendsTest`.
