package io.tailblame.cluster.link;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Path;
import javax.net.ssl.SSLException;

/**
 * A certificate to listen with, and the certificates to trust when dialling.
 *
 * <p>Host names are not checked, as servers find each other by changing addresses. Instead the
 * handshake of a link signs the listener's certificate with the fleet's secret, so a trusted
 * certificate alone is not enough to sit in the middle.
 */
public final class Tls {
  private final SslContext listening;
  private final SslContext dialling;

  private Tls(SslContext listening, SslContext dialling) {
    this.listening = listening;
    this.dialling = dialling;
  }

  /**
   * Reads PEM files.
   *
   * @param privateKey an unencrypted PKCS #8 key ("BEGIN PRIVATE KEY")
   * @param trusted the fleet's authority, or {@code certificate} itself if all nodes share it
   * @throws IllegalArgumentException if a file is missing or holds something else
   */
  public static Tls fromPem(Path certificate, Path privateKey, Path trusted) {
    try {
      return new Tls(
          SslContextBuilder.forServer(certificate.toFile(), privateKey.toFile()).build(),
          SslContextBuilder.forClient()
              .trustManager(trusted.toFile())
              .endpointIdentificationAlgorithm(null)
              .build());
    } catch (SSLException e) {
      throw new IllegalArgumentException("cannot use " + certificate + ": " + e.getMessage(), e);
    }
  }

  /** Returns the handler to put first on an accepted connection. */
  public SslHandler newServerHandler(ByteBufAllocator allocator) {
    return listening.newHandler(allocator);
  }

  SslHandler newClientHandler(ByteBufAllocator allocator) {
    return dialling.newHandler(allocator);
  }
}
