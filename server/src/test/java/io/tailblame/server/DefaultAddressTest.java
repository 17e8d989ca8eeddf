package io.tailblame.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.link.Address;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DefaultAddressTest {
  @ParameterizedTest
  @CsvSource({
    "'', 7400",
    "7410, 7410",
    "7410 7420, 7410",
    "7410 7400, 7400",
    "other.test:7420 [::1]:7410, [::1]:7410",
    "other.test:7410, 7400",
    "0.0.0.0:7410, 7400"
  })
  void followsTheFileButNeverOffLoopback(String listed, String chosen) {
    List<Address> dialled =
        Stream.of(listed.split(" ")).filter(word -> !word.isEmpty()).map(Address::parse).toList();

    assertThat(DefaultAddress.choose(7400, dialled)).isEqualTo(Address.parse(chosen));
  }
}
