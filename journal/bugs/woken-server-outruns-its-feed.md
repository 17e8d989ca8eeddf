# A woken server takes up a longer bound before its feed is back

**Found by** a model-run record under faults, once. 0.9.0 did not have it.

**Showed as** a key of a backend with `max_staleness: 30s`, served 0.8 s after a pause of 13 s. The feed had named it 3.7 s before.

**Cause.** 0.9.0 kept to the usual bound for 2 s after a pause. The roll call now ends that hold as soon as the peers' drops are heard, and the feed is asked only then.

**Fix.** A backend with a feed keeps to the usual bound for the whole 2 s. Its entries hit again as soon as the feed renews them, so this costs hits only while the feed is silent.

**Test.** `LeasesTest.aServerThatWakesServesNoValueThatItsFeedNamedMeanwhileThoughItsPeersAnswerFirst`.
