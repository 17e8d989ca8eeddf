package io.tailblame.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.link.Address;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UsualAddressTest {
  @ParameterizedTest
  @CsvSource({"7400, false", "localhost:7400, false", "7410, true", "other.test:7400, true"})
  void aControllerStaysOnItAndWarnsIfServersDialAnother(String dialled, boolean warns) {
    Address usual = Address.loopback(7400);
    Daemon controller = new ControllerCommand();
    try (CapturedLog log = new CapturedLog()) {
      controller.warnIfLeftOn(usual, List.of(Address.parse(dialled)));

      assertThat(log.text().contains("give --listen")).isEqualTo(warns);
      assertThat(controller.listen()).isEqualTo(usual);
    }
  }
}
