# A gRPC request of the wrong type showed its secret to clients

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. An API key from a variable was in 10 of 10 error replies.

**Cause.** `BoundMethod` quoted Protobuf's parser, which quotes the value.

**Fix.** The parser's text and cause are dropped. Each member of the request is tried alone, and the error names the one that does not fit, and its type.

**Test.** `GrpcSourceTest.aValueThatDoesNotFitItsFieldIsNotQuoted`.

**Cost.** A mistake inside a nested message is named only by its outer field.
