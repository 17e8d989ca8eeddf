package io.tailblame.cluster.link;

import static io.netty.handler.ssl.ApplicationProtocolNames.HTTP_1_1;
import static io.netty.handler.ssl.ApplicationProtocolNames.HTTP_2;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * A certificate to listen with, and the certificates to trust when dialling.
 *
 * <p>Host names are not checked, as servers find each other by changing addresses. Instead the
 * handshake of a link signs the listener's certificate with the fleet's secret, so a trusted
 * certificate alone is not enough to sit in the middle.
 */
public final class Tls {
  /** While a handshake waits its turn, Netty would keep all that the other end cares to send. */
  private static final int MAX_UNREAD_BYTES = 128 << 10;

  /**
   * Netty would wait 3 s to say goodbye to an end that is not reading, and hold all that is unsent.
   */
  private static final long GOODBYE_MILLIS = 1;

  /** What a port is for, which decides the version of HTTP that a client with both is given. */
  enum Use {
    LINKS,
    PAGES_BY_HTTP_2,
    PAGES_BY_HTTP_1
  }

  private record Contexts(Map<Use, SslContext> listening, SslContext dialling) {}

  private final Supplier<Contexts> contexts;

  private Tls(Supplier<Contexts> contexts) {
    this.contexts = contexts;
  }

  /** Returns settings that give each new connection the latest. The supplier must not block. */
  public static Tls following(Supplier<Tls> latest) {
    return new Tls(() -> latest.get().contexts.get());
  }

  /**
   * Reads PEM files.
   *
   * @param privateKey an unencrypted PKCS #8 key ("BEGIN PRIVATE KEY")
   * @param trusted the fleet's authority, or {@code certificate} itself if all nodes share it
   * @throws IllegalArgumentException if a file is missing or holds something else, if the key is
   *     not the certificate's, or if nodes with the same trust would refuse the certificate
   */
  public static Tls fromPem(Path certificate, Path privateKey, Path trusted) {
    try {
      SslContextBuilder server = withKey(certificate, privateKey);
      SslContext listening = server.sslProvider(SslProvider.JDK).build();
      SslContext trustingAnyone =
          client().trustManager(InsecureTrustManagerFactory.INSTANCE).build();
      if (handshakeFailure(trustingAnyone, listening, /* checksDates= */ false) != null) {
        throw new IllegalArgumentException(
            "%s is not the key of the first certificate in %s; give the pair that was made together"
                .formatted(privateKey, certificate));
      }
      SslContext dialling = client().trustManager(trusted.toFile()).build();
      String refusal = handshakeFailure(dialling, listening, /* checksDates= */ true);
      if (refusal != null) {
        throw new IllegalArgumentException(
            "other nodes would refuse %s (%s); give a current certificate that %s covers"
                .formatted(certificate, refusal, trusted));
      }
      server.sslProvider(providerForPages(server, trustingAnyone));
      Map<Use, SslContext> byUse =
          Map.of(
              Use.LINKS,
              listening,
              Use.PAGES_BY_HTTP_2,
              preferring(server, HTTP_2, HTTP_1_1),
              Use.PAGES_BY_HTTP_1,
              preferring(server, HTTP_1_1, HTTP_2));
      Contexts all = new Contexts(byUse, dialling);
      return new Tls(() -> all);
    } catch (SSLException e) {
      throw new IllegalArgumentException("cannot use " + certificate + ": " + e.getMessage(), e);
    }
  }

  /**
   * Pages are nearly all the bytes, and BoringSSL encrypts several times as fast as Java does. It
   * is used if its library is there, and it can serve with this key. See journal/tls-cost.md.
   */
  private static SslProvider providerForPages(SslContextBuilder server, SslContext dialling) {
    try {
      if (OpenSsl.isAvailable()) {
        SslContext fast = server.sslProvider(SslProvider.OPENSSL).build();
        if (handshakeFailure(dialling, fast, /* checksDates= */ false) == null) {
          return SslProvider.OPENSSL;
        }
      }
    } catch (SSLException refused) {
      // Java has just served with the same key.
    }
    return SslProvider.JDK;
  }

  private static SslContext preferring(SslContextBuilder server, String... protocols)
      throws SSLException {
    return server
        .applicationProtocolConfig(
            new ApplicationProtocolConfig(
                ApplicationProtocolConfig.Protocol.ALPN,
                ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                protocols))
        .build();
  }

  private static SslContextBuilder withKey(Path certificate, Path privateKey) {
    try {
      return SslContextBuilder.forServer(certificate.toFile(), privateKey.toFile());
    } catch (IllegalArgumentException e) {
      if (e.getCause() instanceof CertificateException) {
        throw e;
      }
      throw new IllegalArgumentException(
          privateKey
              + " has no RSA or EC key in unencrypted PKCS #8; `openssl pkcs8 -topk8 -nocrypt` converts one",
          e);
    }
  }

  private static SslContextBuilder client() {
    return SslContextBuilder.forClient()
        .sslProvider(SslProvider.JDK)
        .endpointIdentificationAlgorithm(null);
  }

  /** Shakes hands in memory, and returns why that failed, or null. */
  private static @Nullable String handshakeFailure(
      SslContext dialling, SslContext listening, boolean checksDates) throws SSLException {
    SslHandler checking = dialling.newHandler(ByteBufAllocator.DEFAULT);
    EmbeddedChannel client = new EmbeddedChannel(checking);
    EmbeddedChannel server = new EmbeddedChannel(listening.newHandler(ByteBufAllocator.DEFAULT));
    try {
      while (!client.outboundMessages().isEmpty()) {
        server.writeInbound(client.<Object>readOutbound());
        while (!server.outboundMessages().isEmpty()) {
          client.writeInbound(server.<Object>readOutbound());
        }
      }
      if (!checking.handshakeFuture().isSuccess()) {
        return "the handshake did not end";
      }
      if (checksDates) { // Java skips those of a certificate that is itself trusted.
        ((X509Certificate) checking.engine().getSession().getPeerCertificates()[0]).checkValidity();
      }
      return null;
    } catch (DecoderException | CertificateException refused) {
      return String.valueOf(refused.getMessage());
    } finally {
      client.finishAndReleaseAll();
      server.finishAndReleaseAll();
    }
  }

  /** Returns a handler that leaves the arithmetic of its handshake to {@code handshakes}. */
  SslHandler newServerHandler(Channel channel, Executor handshakes, Use use) {
    SslContext own = Objects.requireNonNull(contexts.get().listening().get(use));
    AcceptedHandshake handshake = new AcceptedHandshake(channel, handshakes);
    SslHandler handler =
        new SslHandler(own.newEngine(channel.alloc()), handshake) {
          @Override
          public void handlerAdded(ChannelHandlerContext context) throws Exception {
            super.handlerAdded(context);
            handshake.limit(handshakeFuture());
          }

          /** Netty's own limit would log a warning, which any stranger could then bring about. */
          @Override
          @SuppressWarnings("FutureReturnValueIgnored")
          public void close(ChannelHandlerContext context, ChannelPromise promise)
              throws Exception {
            super.close(context, promise);
            if (context.channel().isOpen()) {
              context.executor().schedule(() -> context.close(), GOODBYE_MILLIS, MILLISECONDS);
            }
          }

          @Override
          public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
            super.channelRead(context, bytes);
            if (actualReadableBytes() > MAX_UNREAD_BYTES) {
              throw new SSLException("too much was sent in the middle of a TLS handshake");
            }
          }
        };
    handler.setHandshakeTimeoutMillis(0);
    handler.setCloseNotifyFlushTimeoutMillis(0);
    return handler;
  }

  SslHandler newClientHandler(ByteBufAllocator allocator) {
    SslHandler handler = contexts.get().dialling().newHandler(allocator);
    handler.setCloseNotifyFlushTimeoutMillis(GOODBYE_MILLIS);
    return handler;
  }
}
