# Printing one large gRPC reply failed the backend's other lookups

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. Five lookups of one key failed 1,054 of 1,250 lookups of small keys.

**Cause.** The reply was printed on the source's only event loop, for seconds, and its size was checked afterwards.

**Fix.** `ReplyReader` cuts up and prints a reply of over 64 KB on another thread. A tree that [cannot fit](large-grpc-replies-kill-server.md) is never built.

**Test.** `GrpcSourceTest.aLargeReplyIsPrintedOffTheEventLoopOrRefusedBeforeItIsParsed`.

**Cost.** A thread for each source that has lately had such a reply.
