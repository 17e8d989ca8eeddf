# A cut-off server with no pages of its own kept failing its peers' lookups

**Found by** an independent, model-run check of clients' requests under faults.

**Showed as** 42 of 2,617 pages on healthy servers timing out, in bursts throughout a 30 s cut.

Its cause, fix and test are those of [cut-home-fails-cell](cut-home-fails-cell.md).
