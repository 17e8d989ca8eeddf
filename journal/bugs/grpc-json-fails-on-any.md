# An `Any` of a type that was not imported failed its lookup

Found by an independent, model-run test of set-ups from public projects. 20 of 20 lookups failed, and were told to update a descriptor set that was not in use.

**Cause.** Reflection was asked only for the service's imports, and Protobuf's printer throws at an unknown type.

**Fix.** The lookup waits while reflection is asked for the type, for up to 100 types. A type that is still unknown is printed as its `@type` alone.

**Test.** `GrpcSourceTest.anAnyIsPrintedAsFarAsReflectionKnowsItsType`.

**Cost.** One more request of reflection a minute for each such type.
