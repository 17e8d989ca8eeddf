# Under Spring Boot 3.5, a stalled Kafka feed leaked sockets

**Found by** an independent, model-run test of the Kafka feeds. An app went from 41 to 142 sockets in a minute.

**Cause.** Closing a consumer used a class that version 3.9 of the client lacks.

**Fix.** It uses `close(Duration)`.

**Cost.** That method is deprecated. The test only inspects the class; no test runs the old client.

**Test.** `TopicReadingTest.closingTheClientsNeedsNoClassThatVersion3Lacks`.
