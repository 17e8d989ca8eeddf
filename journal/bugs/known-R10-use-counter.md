# The store's use counter could corrupt a value

**Found by** a reading of the project's own journal and manual.

**Showed as** one altered word of a value, in a test that stalls a reader and fills the freed memory with copies of its slot.

**Cause.** A reader counted a use by compare-and-swap at an address that the index might have given back meanwhile.

**Fix.** A reader announces the swap and checks that the layout is unchanged. The index waits for such readers before it gives memory back.

**Cost.** Two uncontended atomic operations for each counted use. Not measured.

**Test.** `StalledReaderTest`.
