# Small replies that stalled ran a server out of memory

**Found by** a model-run review of the fixes, and shown on real processes.

**Showed as** an `OutOfMemoryError` with the shipping heap, when 255 HTTP backends each stalled on 64 replies of 65,000 bytes. A stall in the middle of a header took 2 GB outside the heap.

**Cause.** Buffers of up to 64 KB were not charged, since the number of connections bounds them. That bound is 1 GB. And a decoder that is left with part of a line keeps the whole buffer of 128 KB that it was read into.

**Fix.** A backend's bodies and unfinished heads are all charged to its allowance, of which only the first 64 KB in all is free. A short read is copied to a buffer of its own size.

**Tried and failed.** Lowering the buffer's capacity, which frees nothing in Netty's pool.

**Cost.** A lock for each value, and a copy of each short read.

**Test.** `ManyBackendsTest`.
