# Replay of untidy traces

`simulate --replay` had three faults, which showed on traces as a collector really saves them.

- **One call from hours before the rest** made half of those hours the warm-up, and divided every rate by them. Calls are now split at each silence of ten minutes.
  If one stretch has most of the calls, the others are left out, and the output says how many. Traces that are all far apart are all kept.
- **Names outside ASCII** became underscores, so `café` and `cafè` were one backend, and `цены` was refused. A name that a scenario cannot spell now ends in its hash.
- **The printed scenario** gave 1 GB whatever `--cache` said. The run's flags now follow it.

`TracesTest` has a test of each, which failed before. The fixes cost nothing that can be measured.
