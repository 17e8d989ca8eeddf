package io.tailblame.cluster.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OwnAddressTest {
  private static String choose(String named, String... interfaces) {
    return OwnAddress.choose(
            NetUtil.createInetAddressFromIpAddressString(named),
            Stream.of(interfaces).map(NetUtil::createInetAddressFromIpAddressString).toList())
        .getHostAddress();
  }

  @Test
  void isTheHostNamesIfOthersCanReachThat() {
    assertThat(choose("192.0.2.9", "127.0.0.1", "192.0.2.1", "192.0.2.9")).isEqualTo("192.0.2.9");
  }

  @Test
  void isTheFirstInterfacesIfTheHostNameIsLoopback() {
    assertThat(
            choose(
                "127.0.1.1",
                "::1",
                "127.0.0.1",
                "fe80::1",
                "169.254.3.3",
                "192.0.2.1",
                "192.0.2.9"))
        .isEqualTo("192.0.2.1");
    assertThat(choose("127.0.1.1", "127.0.0.1")).isEqualTo("127.0.1.1");
  }
}
