package io.tailblame.cluster.link;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.netty.util.concurrent.ImmediateExecutor;
import io.tailblame.cluster.Await;
import io.tailblame.cluster.Fuzz;
import io.tailblame.cluster.Tap;
import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import javax.net.ssl.SNIMatcher;
import javax.net.ssl.SNIServerName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.StandardConstants;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecurityTest {
  private static final Protocol PROTOCOL = new Protocol("test", 1, 1024);
  private static final String SECRET = "correct horse battery staple";
  private static final Security FLEET = Security.withSecret(SECRET);
  private static final Security STRANGER = Security.withSecret("some other long secret");

  private static Certificates ours;
  private static Certificates theirs;

  @BeforeAll
  static void makeCertificates(@TempDir Path directory) throws Exception {
    ours = Certificates.create(directory, "ours");
    theirs = Certificates.create(directory, "theirs");
  }

  /** One end of a link, with no socket. */
  private static final class End {
    final EmbeddedChannel channel = new EmbeddedChannel(false, false);
    final Inbox inbox = new Inbox();
    final Connection connection;

    End(Protocol protocol, Security security, boolean dialling) {
      if (dialling) {
        security.secureDialled(channel);
      } else {
        security.secureAccepted(channel, ImmediateExecutor.INSTANCE);
      }
      connection =
          new Connection(
              channel,
              protocol,
              "end",
              security,
              new AtomicReference<>(Identity.UNKNOWN),
              dialling,
              inbox);
      try {
        channel.register();
      } catch (Exception e) {
        throw new AssertionError(e);
      }
    }

    boolean passTo(End other) {
      channel.runPendingTasks();
      ByteBuf bytes = channel.readOutbound();
      if (bytes != null && other.channel.isActive()) {
        other.channel.writeInbound(bytes);
      } else if (bytes != null) {
        bytes.release();
      }
      return bytes != null;
    }

    End meet(End other) {
      for (boolean moved = true; moved; ) {
        moved = passTo(other);
        moved |= other.passTo(this);
      }
      return this;
    }
  }

  private static FleetCheck anyFleet() {
    return new FleetCheck("", new AtomicReference<>(Identity.UNKNOWN), PROTOCOL);
  }

  private static void assertRefused(Security dialler, Security listener, String reason) {
    End listening = new End(PROTOCOL, listener, false);
    End dialling = new End(PROTOCOL, dialler, true).meet(listening);

    assertThat(dialling.inbox.opened).isEmpty();
    assertThat(listening.inbox.opened).isEmpty();
    assertThat(dialling.connection.failure()).contains(reason);
  }

  @Test
  void opensOnlyWithTheSameSecretAtBothEnds() {
    End listening = new End(PROTOCOL, Security.withSecret(" " + SECRET + "\r\n"), false);
    assertThat(new End(PROTOCOL, FLEET, true).meet(listening).inbox.opened).hasSize(1);

    assertRefused(STRANGER, FLEET, "same secret");
    assertRefused(Security.NONE, FLEET, "same secret");
    assertRefused(FLEET, Security.NONE, "same secret");
  }

  @Test
  void eachStepOfAChangeOfSecretLinksWithTheNextAndNoFurther() {
    String next = "the secret that comes next";
    List<Security> steps =
        List.of(
            FLEET,
            FLEET.alsoAccepting(next),
            Security.withSecret(next).alsoAccepting(SECRET),
            Security.withSecret(next));
    for (int from = 0; from < steps.size(); from++) {
      for (int to = Math.max(0, from - 1); to <= Math.min(from + 1, steps.size() - 1); to++) {
        End listening = new End(PROTOCOL, steps.get(to), false);
        assertThat(new End(PROTOCOL, steps.get(from), true).meet(listening).inbox.opened)
            .hasSize(1);
        assertThat(listening.inbox.opened).hasSize(1);
      }
      assertRefused(STRANGER, steps.get(from), "same secret");
      assertRefused(Security.NONE, steps.get(from), "same secret");
    }
    assertRefused(steps.get(0), steps.get(3), "same secret");
    assertThatThrownBy(() -> Security.NONE.alsoAccepting(next)).hasMessageContaining("no secret");
    assertThatThrownBy(() -> FLEET.alsoAccepting("short")).hasMessageContaining("at least");
  }

  @Test
  void refusesAnotherProtocol() {
    End dialling = new End(new Protocol("other", 1, 1024), FLEET, true);

    assertThat(dialling.meet(new End(PROTOCOL, FLEET, false)).connection.failure())
        .contains("'test', not 'other'");
  }

  @Test
  void refusesItsOwnMessagesSentBack() {
    End dialling = new End(PROTOCOL, FLEET, true);

    assertThat(dialling.meet(dialling).inbox.opened).isEmpty();
  }

  @Test
  void refusesAProofMadeForAnotherCertificate() {
    Queue<byte[]> up = new ArrayDeque<>();
    Queue<byte[]> down = new ArrayDeque<>();
    Handshake dialler = new Handshake(PROTOCOL, "a", FLEET, anyFleet(), true, up::add);
    Handshake listener = new Handshake(PROTOCOL, "b", FLEET, anyFleet(), false, down::add);
    dialler.start(null);
    listener.start(null);
    dialler.receive(Unpooled.wrappedBuffer(down.remove()), new byte[] {1});
    listener.receive(Unpooled.wrappedBuffer(up.remove()), new byte[] {2});

    assertThatThrownBy(() -> listener.receive(Unpooled.wrappedBuffer(up.remove()), new byte[] {2}))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void keepsTheSecretOffTheWireAndRefusesARecording() throws Exception {
    Inbox listening = new Inbox();
    try (Network network = new Network(FLEET, 1)) {
      Address address = network.listen(Address.loopback(0), PROTOCOL, "b", listening).address();
      byte[] recording = exchange(network, address, listening);
      assertThat(new String(recording, ISO_8859_1)).contains("a value").doesNotContain(SECRET);

      try (Socket replay = new Socket(address.host(), address.port())) {
        replay.getOutputStream().write(recording);
        replay.getInputStream().readAllBytes();
      }
      assertThat(listening.opened).hasSize(1);
      assertThat(listening.frames).hasSize(1);
    }
  }

  @Test
  void hidesFramesUnderTls() throws Exception {
    Inbox listening = new Inbox();
    try (Network network = new Network(FLEET.withTls(ours.trusting(ours)), 1)) {
      Address address = network.listen(Address.loopback(0), PROTOCOL, "b", listening).address();

      assertThat(new String(exchange(network, address, listening), ISO_8859_1))
          .doesNotContain("a value", "TBLM");
    }
  }

  @Test
  void aPortShakesHandsOffItsLoopOnAThreadThatEndsWithTheNetwork() throws Exception {
    CompletableFuture<Thread> shaking = new CompletableFuture<>();
    Consumer<Channel> watch = whileShakingHands(() -> shaking.complete(Thread.currentThread()));
    try (Network network = new Network(FLEET.withTls(ours.trusting(ours)), 1)) {
      Address address = network.bind(Address.loopback(0), watch).address();
      try (Socket client = new Socket(address.host(), address.port())) {
        client.getOutputStream().write(clientHello());

        assertThat(network.loops().next().inEventLoop(shaking.get(30, SECONDS))).isFalse();
      }
    }
    Thread thread = shaking.get();
    Await.until("the thread ends", () -> !thread.isAlive());
  }

  @Test
  void keepsLittleForAHandshakeThatWaitsItsTurn() throws Exception {
    EmbeddedChannel accepted = new EmbeddedChannel();
    FLEET.withTls(ours.trusting(ours)).secureAccepted(accepted, neverRun -> {});
    accepted.writeInbound(Unpooled.wrappedBuffer(clientHello(), new byte[64 << 10]));

    assertThatThrownBy(() -> accepted.writeInbound(Unpooled.wrappedBuffer(new byte[1 << 20])))
        .isInstanceOf(SSLException.class)
        .hasMessageContaining("too much");
    accepted.pipeline().firstContext().close().sync();
  }

  @Test
  void aHandshakeIsTimedOnlyWhileItWaitsForTheOtherEnd() throws Exception {
    Queue<Runnable> waiting = new ArrayDeque<>();
    EmbeddedChannel accepted = new EmbeddedChannel();
    accepted.freezeTime();
    FLEET.withTls(ours.trusting(ours)).secureAccepted(accepted, waiting::add);
    accepted.writeInbound(Unpooled.wrappedBuffer(clientHello()));

    assertThat(isOpenAfter(60, accepted)).isTrue();
    waiting.remove().run();
    assertThat(isOpenAfter(9, accepted)).isTrue();
    assertThat(accepted.outboundMessages()).isNotEmpty();
    assertThat(isOpenAfter(3, accepted)).isFalse();
    accepted.releaseOutbound();
  }

  @Test
  void aClosedConnectionLeavesNothingOfItsHandshakeInTheQueue() throws Exception {
    Queue<Runnable> waiting = new ArrayDeque<>();

    WeakReference<SSLEngine> state = greetAndClose(waiting::add);

    Await.until(
        "its TLS state is collected",
        () -> {
          System.gc();
          return state.get() == null;
        });
    assertThat(waiting).hasSize(1);
  }

  private WeakReference<SSLEngine> greetAndClose(Executor handshakes) throws Exception {
    EmbeddedChannel accepted = new EmbeddedChannel();
    FLEET.withTls(ours.trusting(ours)).secureAccepted(accepted, handshakes);
    SSLEngine engine = requireNonNull(accepted.pipeline().get(SslHandler.class)).engine();
    accepted.writeInbound(Unpooled.wrappedBuffer(clientHello()));
    accepted.pipeline().firstContext().close().sync();
    accepted.finishAndReleaseAll();
    return new WeakReference<>(engine);
  }

  private static boolean isOpenAfter(int seconds, EmbeddedChannel channel) {
    for (int i = 0; i < seconds; i++) {
      channel.runPendingTasks();
      channel.advanceTimeBy(1, SECONDS);
    }
    channel.runPendingTasks();
    return channel.isOpen();
  }

  @Test
  void aLinkDoesNotQueueBehindClientsHandshakes() throws Exception {
    CompletableFuture<Void> shaking = new CompletableFuture<>();
    CompletableFuture<Void> released = new CompletableFuture<>();
    Runnable stall =
        () -> {
          shaking.complete(null);
          released.join();
        };
    try (Network network = new Network(FLEET.withTls(ours.trusting(ours)), 1)) {
      Address clients = network.bind(Address.loopback(0), whileShakingHands(stall)).address();
      Address links = network.listen(Address.loopback(0), PROTOCOL, "b", new Inbox()).address();
      try (Socket client = new Socket(clients.host(), clients.port())) {
        client.getOutputStream().write(clientHello());
        shaking.get(30, SECONDS);

        Inbox dialling = new Inbox();
        network.dial(List.of(links), PROTOCOL, "a", dialling);
        assertThat(dialling.awaitLink(0).remoteName()).isEqualTo("b");
      } finally {
        released.complete(null);
      }
    }
  }

  private static Consumer<Channel> whileShakingHands(Runnable step) {
    return child -> {
      SSLEngine engine = requireNonNull(child.pipeline().get(SslHandler.class)).engine();
      SSLParameters parameters = engine.getSSLParameters();
      parameters.setSNIMatchers(
          List.of(
              new SNIMatcher(StandardConstants.SNI_HOST_NAME) {
                @Override
                public boolean matches(SNIServerName name) {
                  step.run();
                  return true;
                }
              }));
      engine.setSSLParameters(parameters);
    };
  }

  private static byte[] clientHello() throws Exception {
    SSLEngine engine = SSLContext.getDefault().createSSLEngine("cache.test", 1);
    engine.setUseClientMode(true);
    ByteBuffer hello = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    engine.wrap(ByteBuffer.allocate(0), hello);
    return Arrays.copyOf(hello.array(), hello.position());
  }

  /** Sends one frame through a tap, and returns all that the dialler put on the wire. */
  private static byte[] exchange(Network network, Address address, Inbox listening)
      throws Exception {
    Inbox dialling = new Inbox();
    try (Tap tap = new Tap(address);
        Dialer dialer = network.dial(List.of(tap.address()), PROTOCOL, "a", dialling)) {
      Inbox.send(dialling.awaitLink(0), "a value");
      Await.until("it arrives", () -> listening.frames.contains("a value"));
      return tap.fromDialler();
    }
  }

  @Test
  void tlsNeedsATrustedCertificateAndStillTheSecret() {
    Tls tls = ours.trusting(ours);

    assertRefused(FLEET.withTls(tls), FLEET.withTls(theirs.trusting(theirs)), "PKIX");
    assertRefused(STRANGER.withTls(tls), FLEET.withTls(tls), "same secret");
    assertRefused(FLEET.withTls(tls), FLEET, "TLS");
  }

  @Test
  void blamesNoCertificateForATlsHandshakeThatTimesOut() {
    End dialling = new End(PROTOCOL, FLEET.withTls(ours.trusting(ours)), true);

    dialling.channel.pipeline().fireExceptionCaught(new SslHandshakeTimeoutException("timed out"));

    assertThat(dialling.connection.failure()).contains("in time").doesNotContain("certificate");
  }

  @Test
  void namesAFailedTlsHandshakeByTheTimeTheSocketCloses() {
    End listening = new End(PROTOCOL, FLEET.withTls(theirs.trusting(theirs)), false);
    End dialling = new End(PROTOCOL, FLEET.withTls(ours.trusting(ours)), true);
    List<String> logged = new ArrayList<>();
    dialling.channel.closeFuture().addListener(done -> logged.add(dialling.connection.failure()));
    dialling.meet(listening);

    assertThat(logged).singleElement().asString().startsWith("TLS failed").contains("PKIX");
  }

  @Test
  void refusesAVariablesNameAsTheSecret() {
    for (String unfilled :
        List.of("$TAILBLAME_SECRET", "${TAILBLAME_SECRET}", "${fleet.shared-secret}")) {
      assertThatThrownBy(() -> Security.withSecret(unfilled)).hasMessageContaining("variable");
    }
    assertThat(Security.withSecret("$k3Xq9vLp2Zt8RwYb").hasSecret()).isTrue();
  }

  @Test
  void doesNotRepeatPlainTextThatWasSentToATlsPort() {
    End listening = new End(PROTOCOL, FLEET.withTls(ours.trusting(ours)), false);
    listening.channel.writeInbound(Unpooled.copiedBuffer("AUTH " + SECRET, UTF_8));

    assertThat(listening.connection.failure()).isEqualTo("only this end uses TLS");
  }

  @Test
  void namesAPemFileThatHoldsSomethingElse() {
    assertThatThrownBy(() -> Tls.fromPem(ours.key(), ours.key(), ours.certificate()))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("ours.key");
  }

  @Test
  void saysWhatKindOfKeyItNeeds() {
    assertThatThrownBy(
            () -> Tls.fromPem(ours.certificate(), theirs.certificate(), ours.certificate()))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("theirs.crt", "PKCS #8");
  }

  @Test
  void refusesAKeyThatIsNotTheCertificates() {
    assertThatThrownBy(() -> Tls.fromPem(ours.certificate(), theirs.key(), ours.certificate()))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("theirs.key is not the key of", "ours.crt");
  }

  @Test
  void refusesACertificateThatItsOwnTrustWouldNotAccept() {
    assertThatThrownBy(() -> Tls.fromPem(theirs.certificate(), theirs.key(), ours.certificate()))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("would refuse", "theirs.crt", "ours.crt");
  }

  @Test
  void staysOnLoopbackWithoutASecret() throws Exception {
    Address everywhere = new Address("0.0.0.0", 0);
    InetAddress elsewhere = InetAddress.getByAddress(new byte[] {(byte) 192, 0, 2, 1});

    assertThatThrownBy(() -> Security.NONE.checkBind(everywhere)).hasMessageContaining("secret");
    assertThat(FLEET.checkBind(everywhere).getAddress().isAnyLocalAddress()).isTrue();
    assertThat(Security.NONE.allows(new InetSocketAddress(elsewhere, 1))).isFalse();
  }

  @Test
  void checksPasswordsAndRefusesShortSecrets() {
    assertThat(FLEET.matches(SECRET.getBytes(UTF_8))).isTrue();
    assertThat(FLEET.matches(new byte[0])).isFalse();
    assertThat(Security.NONE.matches(new byte[0])).isFalse();
    assertThatThrownBy(() -> Security.withSecret("hunter2")).hasMessageNotContaining("hunter2");
  }

  @Test
  void fuzzedHandshakesNeverOpenALink() {
    byte[] recording =
        Fuzz.bytes(
            out -> {
              End dialling = new End(PROTOCOL, FLEET, true);
              new End(PROTOCOL, FLEET, false).passTo(dialling);
              dialling.channel.runPendingTasks();
              dialling.channel.outboundMessages().forEach(bytes -> out.writeBytes((ByteBuf) bytes));
              dialling.channel.finishAndReleaseAll();
            });
    Fuzz.parser(
        List.of(recording),
        input -> {
          End listening = new End(PROTOCOL, FLEET.alsoAccepting("the secret to come"), false);
          listening.channel.writeInbound(input);
          listening.channel.finishAndReleaseAll();
          assertThat(listening.inbox.opened).isEmpty();
        });
  }

  @Test
  void fuzzedFramesStayWithinTheLimit() {
    byte[] frames =
        Fuzz.bytes(
            out -> {
              for (int length : new int[] {3, 0, 20, 1}) {
                out.writeInt(length).writeByte(1).writeZero(length);
              }
            });
    Fuzz.parser(
        List.of(frames),
        input -> {
          End dialling = new End(PROTOCOL, FLEET, true);
          End listening = new End(PROTOCOL, FLEET, false).meet(dialling);
          int bytes = input.readableBytes();
          listening.channel.writeInbound(input);
          listening.channel.finishAndReleaseAll();
          dialling.channel.finishAndReleaseAll();
          assertThat(String.join("", listening.inbox.frames).length()).isLessThanOrEqualTo(bytes);
          assertThat(listening.inbox.closed).hasSize(1);
        });
  }
}
