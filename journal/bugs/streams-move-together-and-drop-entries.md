# A relay's feeds all took a spare sender at once

**Found by** an independent, model-run test of the connectors. It was a lead, which the tester did not confirm on real processes.

**Cause.** Feeds that start together move to new streams together.

**Fix.** A process's feeds of one login move in turn.

**Cost.** A slot may move a few rounds later.

**Test.** `SpareSenderTest`.
