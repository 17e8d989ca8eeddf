# A clean stop closes connections whose commands are unread

**Found by** a model-run check of a record of requests, and then an independent, model-run test. 0.9.0 has it too.

**Showed as** 75 to 225 of 300 `GET`s with no reply, in 5 of 8 stops. Each had reached a busy server's socket during a pause of 0.3 s, and SIGTERM came as the server woke.

**Cause**, from a reading of the code. `Tenure.drain` closes a socket that has no page open, without reading it first.

**Open.** No fix has been tried, and no test repeats it.
