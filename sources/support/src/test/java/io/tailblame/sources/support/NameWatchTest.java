package io.tailblame.sources.support;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Value;
import io.tailblame.source.Position;
import io.tailblame.sources.testkit.Outcomes;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class NameWatchTest {
  private final AtomicInteger lookups = new AtomicInteger();

  /** The last byte of the name's address, or 0 while it has none. */
  private volatile byte host = 1;

  private final NameWatch name = new NameWatch(unused -> resolve(), "db");

  @AutoClose
  private final FetchThreads source =
      new FetchThreads("test", "", 1, name.links(() -> new LinkTo(host)));

  private InetAddress[] resolve() throws UnknownHostException {
    lookups.incrementAndGet();
    if (host == 0) {
      throw new UnknownHostException();
    }
    return new InetAddress[] {InetAddress.getByAddress(new byte[] {127, 0, 0, host})};
  }

  /** Answers with where it leads. */
  private record LinkTo(byte host) implements FetchThreads.Link {
    @Override
    public void fetch(Job job) {
      job.items().forEach(item -> item.answer(Value.wrap(new byte[] {(byte) ('0' + host)})));
    }

    @Override
    public boolean straysFrom(@Nullable Position feed) {
      return false;
    }

    @Override
    public boolean alive() {
      return true;
    }

    @Override
    public void close() {}
  }

  @Test
  void aLinkInUseFollowsAMove() {
    assertThat(Outcomes.of("a").from(source)).containsExactly("1");
    host = 2;
    eventually().until(() -> Outcomes.of("a").from(source), List.of("2")::equals);
  }

  @Test
  void aQuietSourceKeepsLookingSoItsNextFetchFollowsAMove() {
    assertThat(Outcomes.of("a").from(source)).containsExactly("1");
    host = 2;
    int before = lookups.get();
    eventually().until(() -> lookups.get() > before + 1);
    assertThat(Outcomes.of("a").from(source)).containsExactly("2");
  }

  @Test
  void aNameThatDoesNotResolveLeavesItsLinksAlone() {
    assertThat(Outcomes.of("a").from(source)).containsExactly("1");
    host = 0;
    eventually()
        .until(
            () -> {
              assertThat(Outcomes.of("a").from(source)).containsExactly("1");
              return lookups.get() > 2;
            });
  }

  @Test
  void aMoveShowsAtALookWithinAQuarterOfASecond() throws UnknownHostException {
    AtomicLong nowNanos = new AtomicLong();
    NameWatch timed = new NameWatch(nowNanos::get, unused -> resolve(), "db");
    InetAddress first = resolve()[0];
    eventually().until(() -> timed.hasLost(InetAddress.getByAddress(new byte[4])));
    host = 2;
    nowNanos.set(250_000_000);

    eventually().until(() -> timed.hasLost(first));
  }

  @Test
  void anAddressIsLostOnlyOnceALookHasMissedIt() throws UnknownHostException {
    InetAddress first = resolve()[0];
    assertThat(name.hasLost(first)).isFalse();
    host = 2;
    eventually().until(() -> name.hasLost(first));
    assertThat(name.hasLost(resolve()[0])).isFalse();
  }
}
