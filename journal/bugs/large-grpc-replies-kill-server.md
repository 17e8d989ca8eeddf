# Three large gRPC replies filled the heap

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. One page with three replies of 12 MB ended a server with `format: json`.

**Cause.** Protobuf's printer needs a parsed tree, which is tens of times the reply's size, and nothing was charged for it.

**Fix.** `MessageSurvey` weighs the tree in one pass that builds nothing. `JsonPrinter` charges that and the text to the process's budget, and stops at 16 MB. The splitters had the same fault, so a reply may now have 50,000 items, and only an item's key fields are parsed.

**Rejected.** A printer of our own that streams. It would have to match Protobuf's byte for byte, with its maps and well-known types.

**Test.** `GrpcSourceTest.aLargeReplyIsPrintedOffTheEventLoopOrRefusedBeforeItIsParsed`, `JsonBatchTest.aReplyOfCountlessItemsIsRefused`.

**Cost.** One more pass over each reply. A reply of over about 400,000 small messages now fails as JSON, or fewer on a heap under 1 GB.
