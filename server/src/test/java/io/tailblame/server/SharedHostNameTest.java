package io.tailblame.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.link.Address;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SharedHostNameTest {
  @ParameterizedTest
  @CsvSource({
    "true, false, controller.test:7400, ubuntu:6380@192.0.2.5",
    "true, true, controller.test:7400, ubuntu:6380",
    "true, false, 127.0.0.1:7400, ubuntu:6380",
    "false, false, controller.test:7400, ubuntu:6380"
  })
  void aServerIsKnownByItsAddressTooOnlyIfAnotherMachineMayHaveItsName(
      boolean namedByHost, boolean ownsHostName, String controller, String name) {
    Address advertised = new Address("192.0.2.5", 7300);
    var options =
        new ServerOptions(
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            advertised,
            namedByHost ? Address.loopback(6380) : null,
            "--");

    assertThat(
            options.nameInFleet(
                "ubuntu:6380", List.of(Address.parse(controller)), () -> ownsHostName))
        .isEqualTo(name);
  }

  @ParameterizedTest
  @CsvSource({"127.0.0.1:6380, 127.0.0.2:6380", "127.0.0.2:6380, 127.0.0.3:6380", "0, 0"})
  void serversOfOneMachineThatGetOneIdHaveTwoNames(String one, String other) {
    assertThat(nameOfOneAt(one)).isNotEqualTo(nameOfOneAt(other));
  }

  @Test
  @ExpectedToFail(
      value = "the name has the address, and is not saved with the server's state",
      withExceptions = AssertionError.class)
  void aServerThatComesBackAtAnotherAddressKeepsItsName(@TempDir Path state) {
    assertThat(nameOfOneThatAdvertises("192.0.2.6", state))
        .isEqualTo(nameOfOneThatAdvertises("192.0.2.5", state));
  }

  private static String nameOfOneThatAdvertises(String host, Path state) {
    Address advertised = new Address(host, 7300);
    return new ServerOptions(
            state, null, null, null, null, null, null, advertised, Address.loopback(6380), "--")
        .nameInFleet("ubuntu:6380", List.of(Address.parse("controller.test:7400")), () -> false);
  }

  private static String nameOfOneAt(String listen) {
    return new ServerOptions(
            null, null, null, null, null, null, null, null, Address.parse(listen), "--")
        .nameInFleet("ubuntu:6380", List.of(Address.loopback(7400)), () -> true);
  }
}
