# What did the fixes of 0.10.0 cost at full size?

One machine of 32 cores [cannot carry `worst-friday.yaml`](large-failures-at-scale.md#one-machine). These questions were written down before their runs.

1. Overload control, the search for cut servers and the links' flow have all changed since [the last runs on many machines](limits-on-many-machines.md#worst-friday). Did any of that break `worst-friday.yaml`, while there is still time to mend it?
2. What does the release itself score there?
