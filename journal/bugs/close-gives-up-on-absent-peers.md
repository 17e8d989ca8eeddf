# A job that closed with no peer in reach lost its invalidations

**Found by** an independent, model-run test of the embedded API, in two ways. During a cut of 7 s, closing took 5.1 s and warned. With the controller down as the job started, closing took no time and did not warn. Both times, the other servers gave 50 of 50 invalidated values 15 s later.

**Cause.** The wait of 10 s covered only peers that had answered in the last 2 s, and peers that a server had yet to meet in its first 5 s. But a job's cache opens only after those 5 s.

**Fix.** A server with a drop that no peer has heard waits for any peer that may be running: one that is silent, or one that the file or a missing controller leads it to expect. A server whose peers stopped cleanly waits for nobody.

**A gap in the first fix.** The job still closed after 2 s, with its drops unheard. The restarted controller's first directive named no peer, since none had dialled it yet, and the job took that for proof that it was the whole fleet. A new server's disk could begin to confirm drops in the same way. Only a map now counts, which a controller sends once it has finished listening.

**Cost.** Such a stop takes 10 s more if the peers are really gone, or if a lone server's controller never answers.

**Tests.** `DropDeliveryTest.aStoppingServerWaitsForPeersThatHaveBeenSilentForSeconds`, `aJobThatStopsBeforeItHasMetItsPeersWaitsForThem` and `theLastServerToStopWaitsForNobody`, and `ControlLinkTest.aServerTakesItselfForTheWholeFleetOnlyOnceAControllerHasMappedIt`.
