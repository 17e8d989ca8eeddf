# A cold server fails pages that a warm one serves

**Found by** an independent, model-run check of clients' records, from the project's own records.

**Showed as** 645 of 29,648 pages shed, all at the start, at a server with one core that got 1,500 pages a second as soon as it was ready.

**Cause.** Not traced, but a server is ready before its code is compiled. With a Redis backend, its first 3,000 pages made the JVM compile 367 more methods; 1,000 pages of a source in memory made it 40.

**Open.** Not tried. The start could rehearse each type of source that the file has.

**Cost.** None.

**Test.** `StartAndStopTest.aServerThatIsReadyHasLittleLeftToCompile`, expected to fail. It shows the compiling, not the failed pages.
