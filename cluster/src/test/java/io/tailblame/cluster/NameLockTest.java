package io.tailblame.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.peer.CellSettings;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class NameLockTest {
  /** Locks are the whole machine's, and another build may be running these tests. */
  private final String name = "s" + ProcessHandle.current().pid();

  @Test
  void aNameIsRefusedWhileItIsHeldUnderAnyControllerInCommon() {
    try (NameLock first = take(controlled(name, 2, 3), "")) {
      assertThat(first.isHeld()).isTrue();

      assertRefused(controlled(name, 2, 3));
      assertRefused(controlled(name, 1, 3));
      assertFree(controlled(name, 1), ""); // The refused process has kept no part.
    }
    assertFree(controlled(name, 2, 3), "");
  }

  @Test
  void otherNamesAndOtherFleetsAreFree() {
    try (NameLock first = take(controlled(name, 1, 1), "")) {
      assertThat(first.isHeld()).isTrue();

      assertFree(controlled(name + "b", 1), "");
      assertFree(controlled(name, 2), "");
      assertFree(controlled(name, 1), "shop");
    }
  }

  @Test
  void aFleetWithNoControllersIsKnownByItsSeeds() {
    try (NameLock first = take(seeded(1, 2), "")) {
      assertThat(first.isHeld()).isTrue();

      assertRefused(seeded(2, 1));
      assertFree(seeded(3, 4), "");
    }
  }

  @Test
  void aServerThatIsInNoFleetLocksNothing() {
    try (NameLock alone = take(controlled(name), "")) {
      assertThat(alone.isHeld()).isFalse();
    }
  }

  @Test
  void itWaitsForTheHolderUnlessItGivesUp() {
    FleetSettings settings = controlled(name, 1);
    NameLock first = take(settings, "");
    assertThatThrownBy(() -> NameLock.take(settings, "", () -> true, Duration.ofDays(1)))
        .isInstanceOf(UncheckedIOException.class);

    try (NameLock second =
        NameLock.take(
            settings,
            "",
            () -> {
              first.close();
              return false;
            })) {
      assertThat(first.isHeld()).isFalse();
      assertThat(second.isHeld()).isTrue();
    }
  }

  private void assertRefused(FleetSettings settings) {
    assertThatThrownBy(() -> take(settings, ""))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("is already the server " + name);
  }

  private static void assertFree(FleetSettings settings, String fleetName) {
    try (NameLock lock = take(settings, fleetName)) {
      assertThat(lock.isHeld()).isTrue();
    }
  }

  private static NameLock take(FleetSettings settings, String fleetName) {
    return NameLock.take(settings, fleetName, () -> false, Duration.ZERO);
  }

  private static FleetSettings controlled(String name, int... ports) {
    return FleetSettings.of(name, addresses(ports));
  }

  private FleetSettings seeded(int... ports) {
    return controlled(name)
        .withCell(new CellSettings("default", Address.loopback(0), null, addresses(ports)));
  }

  private static List<Address> addresses(int... ports) {
    return Arrays.stream(ports).mapToObj(Address::loopback).toList();
  }
}
