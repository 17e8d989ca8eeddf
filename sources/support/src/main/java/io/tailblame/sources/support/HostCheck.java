package io.tailblame.sources.support;

import static java.util.Objects.requireNonNullElse;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Adds a check of the host's name where Java cannot make it. Java refuses any name that has an
 * underscore, as containers' names do, even if the certificate lists that name.
 */
final class HostCheck extends X509ExtendedTrustManager {
  private static final Integer DNS_NAME = 2;

  private final X509ExtendedTrustManager chains;

  HostCheck(X509ExtendedTrustManager chains) {
    this.chains = chains;
  }

  /** Returns whether this checks the name, so that Java must not. */
  static boolean covers(String host) {
    return host.contains("_");
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    chains.checkServerTrusted(chain, type, socket);
    checkName(chain[0], ((SSLSocket) socket).getHandshakeSession());
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    chains.checkServerTrusted(chain, type, engine);
    checkName(chain[0], engine.getHandshakeSession());
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    throw new CertificateException("the host is not known");
  }

  private static void checkName(X509Certificate certificate, SSLSession session)
      throws CertificateException {
    String host = session.getPeerHost();
    String wildcard = host.replaceFirst("^[^.]+(?=\\.[^.]+\\.)", "*");
    Collection<List<?>> names =
        requireNonNullElse(certificate.getSubjectAlternativeNames(), List.of());
    if (covers(host)
        && names.stream()
            .filter(name -> DNS_NAME.equals(name.get(0)))
            .map(name -> (String) name.get(1))
            .noneMatch(name -> name.equalsIgnoreCase(host) || name.equalsIgnoreCase(wildcard))) {
      throw new CertificateException("No subject alternative DNS name matching " + host + " found");
    }
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, type);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, type);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    throw new CertificateException("this end is a client");
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return chains.getAcceptedIssuers();
  }
}
