# gRPC's JSON lost zeros in files that use Protobuf's editions

**Found by** a model-run reading of the gRPC source. A reply whose `id` was set to 0 was printed as `{}`.

**Cause.** In an edition, a field can be set to zero. Protobuf 3 accepts such a file, but ignores its features.

**Fix.** `Editions` rewrites the file as proto2, with delimited messages as groups. Protobuf 4 was not tried, since an embedding app may bring version 3.

**Cost.** None is known.

**Test.** `ReflectedJsonTest.aFileOfEditionsLosesNeitherAZeroNorADelimitedMessage`. Its zero failed without the fix, and its delimited message was added afterwards.
