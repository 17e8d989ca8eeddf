package io.tailblame.cluster.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.cluster.Await;
import io.tailblame.cluster.Tap;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class LinkTest {
  private static final Protocol PROTOCOL = new Protocol("test", 1, 4 << 20);
  private static final Address ANY_PORT = Address.loopback(0);

  private final Network network = new Network(Security.NONE, 2);
  private final Inbox listening = new Inbox();
  private final Inbox dialling = new Inbox();
  private final Listener listener = network.listen(ANY_PORT, PROTOCOL, "b", listening);

  @AfterEach
  void close() {
    network.close();
  }

  private Link dial(Address address) {
    network.dial(List.of(address), PROTOCOL, "a", dialling);
    return dialling.awaitLink(0);
  }

  @Test
  void deliversEachThreadsFramesInOrder() {
    Link link = dial(listener.address());
    List<String> senders = List.of("p", "q", "r");
    senders.parallelStream()
        .forEach(name -> IntStream.range(0, 2000).forEach(i -> Inbox.send(link, name + i)));

    Await.until("all arrive", () -> listening.frames.size() == 6000);
    for (String name : senders) {
      assertThat(listening.frames.stream().filter(frame -> frame.startsWith(name)).toList())
          .isEqualTo(IntStream.range(0, 2000).mapToObj(i -> name + i).toList());
    }
    assertThat(link.remoteName()).isEqualTo("b");
    assertThat(listening.awaitLink(0).remoteName()).isEqualTo("a");
  }

  @Test
  void carriesTheLongestFrameAndRefusesALongerOne() {
    Link link = dial(listener.address());
    String longest = "x".repeat(PROTOCOL.maxFrameBytes());

    assertThatThrownBy(() -> Inbox.send(link, longest + "x"))
        .isInstanceOf(IndexOutOfBoundsException.class);
    Inbox.send(link, longest);

    Await.until("it arrives", () -> !listening.frames.isEmpty());
    assertThat(longest.equals(listening.frames.peek())).isTrue();
  }

  @Test
  void aNewerReleaseSpeaksTheOlderFormat() {
    network.dial(List.of(listener.address()), new Protocol("test", 2, 1024), "a", dialling);
    Inbox.send(dialling.awaitLink(0), "hello");

    Await.until("it arrives", () -> listening.frames.contains("hello"));
  }

  @Test
  void redialsAListenerThatRestarts() {
    dial(listener.address());
    listener.close();
    Await.until("the link closes", () -> dialling.closed.size() == 1);
    network.listen(listener.address(), PROTOCOL, "b again", listening);

    assertThat(dialling.awaitLink(1).remoteName()).isEqualTo("b again");
  }

  @Test
  void replacesABlackHoledLinkAndKeepsAnIdleOne() throws Exception {
    Inbox idle = new Inbox();
    network.dial(List.of(listener.address()), PROTOCOL, "idle", idle);
    Inbox.send(idle.awaitLink(0), "needs no answer");
    try (Tap tap = new Tap(listener.address())) {
      Link link = dial(tap.address());
      Link otherEnd = listening.awaitLink(1);
      tap.cut(true);
      Inbox.send(link, "lost");
      Inbox.send(otherEnd, "lost");
      Await.until("both ends notice", () -> dialling.closed.size() + listening.closed.size() == 2);
      tap.cut(false);

      Inbox.send(dialling.awaitLink(1), "back");
      Await.until("it arrives", () -> listening.frames.contains("back"));
      assertThat(idle.closed).isEmpty();
    }
  }

  @Test
  void closesALinkWhoseReaderStopsRatherThanQueueWithoutLimit() {
    CompletableFuture<Void> release = new CompletableFuture<>();
    try (Network stuck = new Network(Security.NONE, 1)) {
      Link link = dial(stuck.listen(ANY_PORT, PROTOCOL, "b", (l, f) -> release.join()).address());
      String megabyte = "x".repeat(1 << 20);
      int accepted = 0;
      while (accepted < 1000 && Inbox.send(link, megabyte)) {
        accepted++;
      }
      release.complete(null);

      assertThat(accepted).as("megabytes queued, the kernel's included").isLessThan(100);
      Await.until("it closes", () -> dialling.closed.contains(link));
    }
  }

  @Test
  @EnabledOnOs(value = OS.LINUX, disabledReason = "it needs a second loopback address")
  void followsANameAsItGainsMachinesAndThroughAnOutage() throws Exception {
    Address second = new Address("127.0.0.2", listener.address().port());
    network.listen(second, PROTOCOL, "c", listening);
    InetAddress one = InetAddress.getLoopbackAddress();
    AtomicReference<InetAddress[]> answer = new AtomicReference<>(new InetAddress[] {one});
    AtomicInteger failures = new AtomicInteger();
    Network.Dns dns =
        host -> {
          if (answer.get() == null) {
            failures.incrementAndGet();
            throw new UnknownHostException(host);
          }
          return answer.get();
        };
    try (Network named = new Network(Security.NONE, 1, dns)) {
      named.dial(List.of(new Address("fleet.test", second.port())), PROTOCOL, "a", dialling);
      assertThat(dialling.awaitLink(0).remoteName()).isEqualTo("b");

      answer.set(new InetAddress[] {one, InetAddress.getByAddress(new byte[] {127, 0, 0, 2})});
      assertThat(dialling.awaitLink(1).remoteName()).isEqualTo("c");

      answer.set(null);
      Await.until("a lookup fails", () -> failures.get() > 0);
      dialling.opened.get(1).close();
      assertThat(dialling.awaitLink(2).remoteName()).isEqualTo("c");
    }
  }

  @Test
  void aLookupThatThrowsIsTriedAgain() {
    AtomicInteger lookups = new AtomicInteger();
    Network.Dns dns =
        host -> {
          if (lookups.getAndIncrement() == 0) {
            throw new InternalError("the resolver is broken");
          }
          return new InetAddress[] {InetAddress.getLoopbackAddress()};
        };
    try (Network named = new Network(Security.NONE, 1, dns)) {
      Address name = new Address("fleet.test", listener.address().port());
      named.dial(List.of(name), PROTOCOL, "a", dialling);
      assertThat(dialling.awaitLink(0).remoteName()).isEqualTo("b");
    }
  }

  @Test
  void namesAPortThatIsTaken() {
    assertThatThrownBy(() -> network.listen(listener.address(), PROTOCOL, "c", listening))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("cannot listen on " + listener.address());
  }

  @Test
  void readsAddresses() {
    assertThat(Address.parse(" 7400 ")).isEqualTo(Address.loopback(7400));
    assertThat(Address.parse("cache.internal:1")).isEqualTo(new Address("cache.internal", 1));
    assertThat(Address.parse("[::1]:80")).isEqualTo(new Address("::1", 80)).hasToString("[::1]:80");
    for (String bad : List.of("", "host", "host:", ":80", "::1:80", "a:65536", "http://a:1")) {
      assertThatThrownBy(() -> Address.parse(bad))
          .as(bad)
          .isInstanceOf(IllegalArgumentException.class);
    }
  }
}
