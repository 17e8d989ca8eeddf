# A new controller took a slowdown as usual within two minutes

**Found by** an independent, model-run test of the allocator. It stopped seeing a spell of 4.7 times.

**Cause.** Its first window stood for all the evidence behind the inherited latency.

**Fix.** It presumes a minute of calm, which is what its predecessor remembered. The test is `LatencyModelTest.aSuccessorTakesNoLongSpellAsUsual`.

**Cost.** A restart no longer shortens the life of a wrong usual latency.
