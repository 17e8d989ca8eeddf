package io.tailblame.sources.http;

import static io.tailblame.sources.http.Service.reply;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.internal.memory.Allowance;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.Outcomes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("It has a deadline in real time.")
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

  @Test
  void aSilentFirstAddressFailsNoFetch() throws IOException {
    InetAddress[] both = {loopback(2), loopback(1)};
    try (Service service = new Service()) {
      String url = service.on("/k/", exchange -> reply(exchange, 200, "v"));
      int port = URI.create(url).getPort();
      // A listener whose backlog is full drops further packets.
      try (ServerSocket full = new ServerSocket(port, 1, both[0]);
          Socket first = new Socket(both[0], port);
          Socket second = new Socket(both[0], port);
          OpenSource source =
              HttpBackend.at(url + "{key}")
                  .openSource(Dialer.resolvingWith(host -> both), new Allowance())) {
        assertThat(Outcomes.of("a").lasting(Duration.ofMillis(1990)).from(source))
            .containsExactly("v");
      }
    }
  }

  private static InetAddress loopback(int host) throws UnknownHostException {
    return InetAddress.getByAddress(new byte[] {127, 0, 0, (byte) host});
  }
}
