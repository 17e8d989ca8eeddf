# With one relay, the upgrade's steps could silence every HTTP and PostgreSQL feed

**Found by** an independent, model-run test of the operator's tools. It was never released.

**Showed as** hit ratios falling from 100% to 22%, when a second relay was started and then the first was upgraded.

**Cause.** The step did not say which of the two to upgrade. Running servers dial only the relays that they started with.

**Fix.** The changelog now says to leave the first relay on 0.5.0, and to start the second on 0.6.0. With the second on the new release, the hit ratios stayed at 100%.

**Cost.** None.

**Test.** None, since only the text changed.
