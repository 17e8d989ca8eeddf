# Steady changes to groups lost a whole cache in a crash

**Found by** an independent, model-run test of limits. With 4 million entries, and 3,000 changes a second to a thousand other groups, a crash lost 2,000 of 2,000 sampled keys.

**Cause.** The log of groups took every change, and was cut only when a pass had met every entry, at a fixed 65,536 entries a second. The log outgrew its room during each pass, and the proof then covered no older entry. A clean stop made up for that with up to two passes on one thread.

**Fix.** The log is thinned to each group's last change whenever it has grown by a quarter. A pass goes up to eight times as fast while the log is still long. A clean stop makes one pass, on all cores. The log's form has not changed.

Pacing alone would not do: 256 million entries and 3,000 changes a second would need over a million entries a second for ever. Thinning alone needs room for two copies of every group, which a small cache lacks.

**Cost.** A backend with over 8,000 groups in its log takes more of the timer's thread, up to 131,072 entries a tick. That time, and the clean stop's, were not measured.

**Test.** `ProofKeeperTest`, with up to 256 million simulated entries.
