# A gRPC condition misread some kinds of field

**Found by** an independent, model-run test of the connectors, on real processes.

**Showed as** 20 of 20 products "not found" under `absent: no price`, where the price was a `double`. And as 10 of 10 failures cached under `failed: ok = false`, where `ok` was a `BoolValue`, a proto2 field that was not sent, or inside a message that was not sent.

**Cause.** Conditions read a field with the code for keys, which knows only strings and integers. A field with presence that was not sent was null, though the manual gives it its default.

**Fix.** Floats and groups are read by their type, and a wrapper stands for its value. A field that the user tests has its default if it was not sent, and still meets `= null`. The common marks get no such defaults, or an unused `optional bool success` would make every value doubtful. Numbers are compared as numbers, in JSON too.

**Cost.** None measured.

**Test.** `ProtoMembersTest`, and two rows of `ReplyRulesTest.aReplyFailsUnlessItMeetsTheDeclaredConditionForSuccess`.
