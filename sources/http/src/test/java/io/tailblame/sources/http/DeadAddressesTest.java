package io.tailblame.sources.http;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeadAddressesTest {
  @Test
  void anAddressThatFailedIsTriedLastForAMinute() throws UnknownHostException {
    InetAddress one = loopback(1);
    InetAddress two = loopback(2);
    InetAddress three = loopback(3);
    List<InetAddress> all = List.of(one, two, three);
    DeadAddresses dead = new DeadAddresses();

    dead.add(two, SECONDS.toNanos(1));
    dead.add(one, SECONDS.toNanos(2));

    assertThat(dead.putLast(all, SECONDS.toNanos(3))).containsExactly(three, two, one);
    assertThat(dead.putLast(all, SECONDS.toNanos(63))).isEqualTo(all);
  }

  private static InetAddress loopback(int host) throws UnknownHostException {
    return InetAddress.getByAddress(new byte[] {127, 0, 0, (byte) host});
  }
}
