# An unchanged key can be fetched again as the only relay is lost

**Found by** the full tests, in one run of two. `LostRelaysTest` counted 8 hits where it wants 9.

**Showed as** one PostgreSQL backend's unchanged key missing on all three servers, once the stand-ins had taken over. The miss counted as a change, though the feed had not reset and no write named the key. No value was wrong.
With 16 to 22 copies of the test running beside other tests, that happened in 6 of 27 runs. `a0043e25`, from before the new peers' path, had it in 3 of 11.

**Cause.** Not found. In the cases that we read, the key's fetch was its home's first from that backend, and took 65 to 105 ms. So the entry may never have been renewable, whatever became of the relay.

**Open.** The test is unchanged, and passes on most runs. The next step is to read the key again before the relay is closed, and see whether it hits.
