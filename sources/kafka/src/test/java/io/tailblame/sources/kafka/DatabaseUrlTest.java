package io.tailblame.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.sources.support.Refusal;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Locale;
import org.junit.jupiter.api.Test;

class DatabaseUrlTest {
  @Test
  void onlyTheHostsNamesAreRespelt() throws Refusal {
    var url =
        new DatabaseUrl(
            "jdbc:postgresql://shop:1,127.0.0.1:2,[::1]:3,gone,shop-2/shop?options=a,shop",
            DatabaseUrlTest::resolve);

    assertThat(url.toDial())
        .isEqualTo("jdbc:postgresql://SHOP:1,127.0.0.1:2,[::1]:3,gone,SHOP-2/shop?options=a,shop");
  }

  @Test
  void aNameThatOnlyItsAddressWouldReachIsNotDialled() {
    var url = new DatabaseUrl("jdbc:postgresql://db/shop", DatabaseUrlTest::withNoSpelling);

    assertThatThrownBy(url::toDial).hasMessageContaining("db has moved");
  }

  static InetAddress[] withNoSpelling(String host) throws UnknownHostException {
    return new InetAddress[] {InetAddress.getByAddress("127.0.0.2", new byte[] {127, 0, 0, 2})};
  }

  static InetAddress[] resolve(String host) throws UnknownHostException {
    if (host.equals("gone")) {
      throw new UnknownHostException(host);
    }
    return new InetAddress[] {
      InetAddress.getByAddress(host.toUpperCase(Locale.ROOT), new byte[] {127, 0, 0, 1})
    };
  }
}
