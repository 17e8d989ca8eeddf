package io.tailblame.server.status;

import static io.tailblame.server.status.KindsOfPageTest.CRAWLER;
import static io.tailblame.server.status.KindsOfPageTest.PRODUCT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.policy.PageKind;
import org.junit.jupiter.api.Test;

/** No key is read twice, so the cache saves the backend nothing. It serves 200 keys a second. */
class RefusalsInStatusTest {
  private final VirtualFleet fleet = new VirtualFleet("a");

  private FleetStatus inASurgeOf(PageKind kind) {
    fleet.idle = true;
    fleet.backend("a").workers = 8;
    fleet.backend("a").millis = 40;
    fleet.setKinds(PRODUCT, CRAWLER);
    fleet.addPages(PRODUCT, 80, "a", Integer.MAX_VALUE);
    fleet.run(20);
    fleet.addPages(kind, 400, "a", Integer.MAX_VALUE);
    return fleet.run(10);
  }

  @Test
  void aMinorLookupThatIsRefusedIsNoHit() {
    BackendStatus backend = inASurgeOf(CRAWLER).backends().get("a");

    assertThat(backend.fetchesPerSecond()).isLessThan(210);
    assertThat(backend.hitRatio()).isLessThan(0.03);
  }

  @Test
  void refusalsAreNotShownAsWhatTheAllocatorSaves() {
    assertThat(inASurgeOf(PRODUCT).backends().get("a").sharedFetchesPerSecond()).isNull();
  }

  @Test
  void theAlarmSaysThatLookupsAreRefused() {
    assertThat(inASurgeOf(PRODUCT).describe()).contains("its lookups are refused or time out on");
  }
}
