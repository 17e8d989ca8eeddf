# Restarting relays one at a time dropped every Redis entry

**Found by** an independent, model-run check of clients' records under faults.

**Showed as** 500 of 500 keys fetched again, when each relay was restarted as soon as the other was ready.

**Cause.** A relay was ready once it listened, before the servers had passed the start of its new log.

**Fix.** It is ready 1.5 s after all its feeds have evidence. It waits at most 5 s for that, so that a backend that is down holds up no deploy.

**Cost.** A relay is ready 1.5 to 6.5 s later. It serves its readers meanwhile.

**Test.** `RelayReadyTest`.
