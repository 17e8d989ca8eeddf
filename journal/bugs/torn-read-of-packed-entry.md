# A read that raced a write of a compressed entry closed its connection

**Found by** an independent, model-run test of the cluster.

**How it showed.** Four connections closed in each of two runs, of 91,000 and 250,000 pages.

**Cause.** A read takes no lock, and is retried if the entry changed. It loaded the tag's first byte twice, and threw before the retry if the two differed.

**Fix.** It loads that byte once.

**Test.** `TornReadTest` reads an entry while its tag, its size or all of it is overwritten with junk. The first case then broke none of 341,052 pages.

**Cost.** None.
