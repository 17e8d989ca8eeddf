package io.tailblame.sources.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.tailblame.sources.support.ClientTls;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.SelfSigned;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A server closes a connection that it has kept, and a request on it gets no answer. */
@Isolated("A reset counts only if it comes at once.")
class CrossedCloseTest {
  private static final String LOST = "lost: the connection closed before the service had answered";

  @AutoClose
  private final ServerSocket server = new ServerSocket(0, 2, InetAddress.getLoopbackAddress());

  private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final OpenSource source =
      HttpBackend.at("http://127.0.0.1:" + server.getLocalPort() + "/{key}")
          .connections(1)
          .cacheBuster(CacheBuster.NEVER)
          .openSource(loop, NioSocketChannel.class);
  private final Outcomes second = Outcomes.of("second");

  CrossedCloseTest() throws IOException {
    server.setSoTimeout(10_000);
  }

  @AfterEach
  void close() throws InterruptedException {
    source.close();
    loop.shutdownGracefully(0, 5, SECONDS).await();
  }

  @Test
  void aRequestThatReachedAClosedSocketIsSentAgain() throws Exception {
    Socket kept = keptConnection("shop");
    loop.submit(
            () -> {
              kept.close(); // The loop is here, so it cannot see that before it writes.
              source.fetch(second);
              return null;
            })
        .get();

    try (Socket fresh = answer("shop")) {
      assertThat(second.await()).containsExactly("v");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"shop", "nginx"})
  void aRequestThatAServiceOrProxyHasReadIsNotSentAgain(String serverName) throws IOException {
    try (Socket kept = keptConnection(serverName)) {
      source.fetch(second);
      readRequest(kept);
    }

    assertEndsAndIsNotSentAgain(LOST);
  }

  @Test
  @ExpectedToFail(
      value = "a TCP balancer swallows the reset, so the service seems to have read the request",
      withExceptions = AssertionError.class)
  void aRequestThatCrossesAnIdleCloseBehindATcpBalancerIsSentAgain() throws IOException {
    try (Socket balancer = keptConnection("shop")) {
      source.fetch(second);
      readRequest(balancer); // It has nowhere to pass this, since the service has just closed.
    }
    server.setSoTimeout(1000);

    assertThatCode(() -> answer("shop").close()).doesNotThrowAnyException();
    assertThat(second.await()).containsExactly("v");
  }

  @Test
  void aRequestOnWhichAProxyClosesAtOnceIsSentAgainButOnlyOnce() throws Exception {
    try (Socket kept = keptConnection("nginx")) {
      source.fetch(second);
      closeUnread(kept, kept);
    }
    try (Socket fresh = server.accept()) {
      readRequest(fresh);
    }

    assertEndsAndIsNotSentAgain(LOST);
  }

  /** Closes in order, in the middle of a request. The loop sees that only once it is done. */
  private void closeUnread(Socket plain, Socket kept) throws Exception {
    assertThat(plain.getInputStream().read()).isPositive();
    loop.submit(
            () -> {
              kept.shutdownOutput();
              plain.close();
              return null;
            })
        .get();
  }

  @Test
  void aRequestThatAProxyPassedOnJustBeforeItsResetIsNotSentAgain() throws IOException {
    try (Socket kept = keptConnection("nginx")) {
      kept.setSoLinger(true, 0);
      source.fetch(second);
      readRequest(kept);
    }

    server.setSoTimeout(5000);
    assertThatThrownBy(() -> server.accept().close()).isInstanceOf(SocketTimeoutException.class);
  }

  private void assertEndsAndIsNotSentAgain(String outcome) throws IOException {
    assertThat(second.await()).containsExactly(outcome);
    server.setSoTimeout(200);
    assertThatThrownBy(server::accept).isInstanceOf(SocketTimeoutException.class);
  }

  private Socket keptConnection(String serverName) throws IOException {
    Outcomes first = Outcomes.of("first");
    source.fetch(first);
    Socket kept = answer(serverName);
    assertThat(first.await()).containsExactly("v");
    return kept;
  }

  private Socket answer(String serverName) throws IOException {
    return answerOn(server.accept(), serverName);
  }

  private static Socket answerOn(Socket socket, String serverName) throws IOException {
    readRequest(socket);
    String response = "HTTP/1.1 200 OK\r\nServer: " + serverName + "\r\nContent-Length: 1\r\n\r\nv";
    socket.getOutputStream().write(response.getBytes(UTF_8));
    return socket;
  }

  private static void readRequest(Socket socket) throws IOException {
    var request = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    assertThat(request.lines().anyMatch(String::isEmpty)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"TLSv1.3, false", "TLSv1.3, true", "TLSv1.2, false", "TLSv1.2, true"})
  void overTlsARequestThatAProxyHasReadIsNotSentAgain(
      String protocol, boolean inOrder, @TempDir Path folder) throws Exception {
    SelfSigned certificate = new SelfSigned("IP:127.0.0.1");
    SSLSocketFactory tls = certificate.context().getSocketFactory();
    try (OpenSource secure = trusting(certificate, folder)) {
      secure.fetch(Outcomes.of("first"));
      try (Socket plain = server.accept()) {
        SSLSocket kept = (SSLSocket) tls.createSocket(plain, null, true);
        kept.setEnabledProtocols(new String[] {protocol});
        answerOn(kept, "nginx");
        secure.fetch(second);
        readRequest(kept);
        (inOrder ? kept : plain).shutdownOutput();
      }

      assertEndsAndIsNotSentAgain(LOST);
    }
  }

  @ParameterizedTest
  @CsvSource({"TLSv1.3, false", "TLSv1.3, true", "TLSv1.2, false", "TLSv1.2, true"})
  void overTlsARequestThatWentUnreadIsSentAgain(
      String protocol, boolean onlyResets, @TempDir Path folder) throws Exception {
    SelfSigned certificate = new SelfSigned("IP:127.0.0.1");
    SSLSocketFactory tls = certificate.context().getSocketFactory();
    try (OpenSource secure = trusting(certificate, folder)) {
      secure.fetch(Outcomes.of("first"));
      try (Socket plain = server.accept()) {
        plain.setTcpNoDelay(true);
        SSLSocket kept = (SSLSocket) tls.createSocket(plain, null, /* autoClose= */ false);
        kept.setEnabledProtocols(new String[] {protocol});
        answerOn(kept, "shop");
        secure.fetch(second);
        plain.setSoLinger(onlyResets, 0);
        closeUnread(plain, kept);
      }

      try (Socket fresh = answerOn(tls.createSocket(server.accept(), null, true), "shop")) {
        assertThat(second.await()).containsExactly("v");
      }
    }
  }

  @Test
  void anIdleConnectionWhoseTlsHasEndedGetsNoRequest(@TempDir Path folder) throws Exception {
    SelfSigned certificate = new SelfSigned("IP:127.0.0.1");
    SSLSocketFactory tls = certificate.context().getSocketFactory();
    try (OpenSource secure = trusting(certificate, folder)) {
      Outcomes first = Outcomes.of("first");
      secure.fetch(first);
      try (Socket plain = server.accept()) {
        Socket kept = answerOn(tls.createSocket(plain, null, /* autoClose= */ false), "nginx");
        first.await();
        kept.shutdownOutput(); // The end of TCP is still on its way.
        LockSupport.parkNanos(MILLISECONDS.toNanos(300));

        secure.fetch(second);

        try (Socket fresh = answerOn(tls.createSocket(server.accept(), null, true), "nginx")) {
          assertThat(second.await()).containsExactly("v");
        }
      }
    }
  }

  private OpenSource trusting(SelfSigned certificate, Path folder) throws Exception {
    certificate.writePem(folder.resolve("proxy.pem"), folder.resolve("proxy.key"));
    return HttpBackend.at("https://127.0.0.1:" + server.getLocalPort() + "/{key}")
        .connections(1)
        .cacheBuster(CacheBuster.NEVER)
        .tls(ClientTls.of(folder.resolve("proxy.pem"), null, null))
        .openSource(loop, NioSocketChannel.class);
  }
}
