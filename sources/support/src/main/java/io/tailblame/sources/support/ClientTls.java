package io.tailblame.sources.support;

import io.tailblame.plugin.Setting;
import java.io.File;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Whom a source trusts over TLS, and which certificate it shows. The host's name is always checked.
 * Any thread may call it.
 */
public final class ClientTls {
  /** Uses the JVM's trust store and key store. */
  public static final ClientTls JVM = new ClientTls(null, "");

  /** The same stores as the JVM's own context has, which cannot be given a {@link HostCheck}. */
  private static @Nullable SSLContext ofJvmStores;

  private final @Nullable Supplier<SSLContext> ofFiles;

  private final String account;

  private ClientTls(@Nullable Supplier<SSLContext> ofFiles, String account) {
    this.account = account;
    this.ofFiles = ofFiles;
  }

  /**
   * Reads PEM files. New connections follow a change of them within a second, and open connections
   * stay open. While the files are unusable, the last good ones stay in use.
   *
   * @param trusted the authorities to trust, or null for the JVM's trust store
   * @param certificate the chain to show, or null for the JVM's key store
   * @param key that chain's key in unencrypted PKCS #8, which may be in the same file
   * @throws IllegalArgumentException if a file is unusable now
   */
  public static ClientTls of(
      @Nullable Path trusted, @Nullable Path certificate, @Nullable Path key) {
    if ((certificate == null) != (key == null)) {
      throw new IllegalArgumentException("give a certificate and its key, or neither");
    }
    List<Path> files = Stream.of(trusted, certificate, key).filter(Objects::nonNull).toList();
    if (files.isEmpty()) {
      return JVM;
    }
    int last = files.size() - 1;
    return new ClientTls(
        Reread.of(
            files,
            pems ->
                context(
                    trusted == null ? null : PemFiles.trustStore(trusted, pems.get(0)),
                    certificate == null || key == null
                        ? null
                        : PemFiles.identity(certificate, pems.get(last - 1), key, pems.get(last)))),
        Objects.toString(certificate, ""));
  }

  /** Reads a {@code tls} section of the fleet file, as {@link #of} does. It may be absent. */
  public static ClientTls from(Setting section) {
    Path trusted = section.find("trust").map(Setting::file).orElse(null);
    Path certificate = section.find("certificate").map(Setting::file).orElse(null);
    Path key = section.find("key").map(Setting::file).orElse(null);
    try {
      // Each process may have the fleet file in a directory of its own.
      String asWritten = section.find("certificate").map(Setting::text).orElse("").strip();
      ClientTls tls = of(trusted, certificate, key);
      return certificate == null ? tls : new ClientTls(tls.ofFiles, asWritten);
    } catch (IllegalArgumentException e) {
      throw section.error(String.valueOf(e.getMessage()));
    }
  }

  /**
   * Returns the path of the certificate that it shows, or an empty string. A certificate may select
   * a tenant, and the path stands for that tenant while the file is renewed.
   */
  public String account() {
    return account;
  }

  /** Returns the client's end of a new connection. */
  public SSLEngine engine(String host, int port) {
    String name = certified(host);
    SSLEngine engine = contextFor(name).createSSLEngine(name, port);
    engine.setUseClientMode(true);
    engine.setSSLParameters(naming(name, engine.getSSLParameters()));
    return engine;
  }

  /** Returns a socket that speaks TLS over one that is connected, and closes it in the end. */
  public SSLSocket wrap(Socket plain, String host) throws IOException {
    String name = certified(host);
    var socket =
        (SSLSocket)
            contextFor(name).getSocketFactory().createSocket(plain, name, plain.getPort(), true);
    socket.setSSLParameters(naming(name, socket.getSSLParameters()));
    return socket;
  }

  /** Returns a host's name as a certificate has it. A final dot matters only to DNS. */
  public static String certified(String host) {
    return host.endsWith(".") ? host.substring(0, host.length() - 1) : host;
  }

  private static SSLParameters naming(String name, SSLParameters parameters) {
    if (!HostCheck.covers(name)) {
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
    }
    return parameters;
  }

  private SSLContext contextFor(String name) {
    if (ofFiles != null) {
      return ofFiles.get();
    }
    try {
      return HostCheck.covers(name) ? ofJvmStores() : SSLContext.getDefault();
    } catch (GeneralSecurityException e) {
      throw unusableStores(e);
    }
  }

  private static synchronized SSLContext ofJvmStores() {
    if (ofJvmStores == null) {
      ofJvmStores = context(null, null);
    }
    return ofJvmStores;
  }

  private static SSLContext context(@Nullable KeyStore trusted, KeyManager @Nullable [] identity) {
    try {
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(trusted);
      var chains = (X509ExtendedTrustManager) trust.getTrustManagers()[0];
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(
          identity == null ? jvmIdentity() : identity,
          new TrustManager[] {new HostCheck(chains)},
          null);
      return context;
    } catch (GeneralSecurityException | IOException e) {
      throw unusableStores(e);
    }
  }

  private static KeyManager[] jvmIdentity() throws GeneralSecurityException, IOException {
    File file = new File(System.getProperty("javax.net.ssl.keyStore", ""));
    char[] password = System.getProperty("javax.net.ssl.keyStorePassword", "").toCharArray();
    return file.isFile()
        ? PemFiles.keyManagers(KeyStore.getInstance(file, password), password)
        : new KeyManager[0];
  }

  private static IllegalArgumentException unusableStores(Exception cause) {
    return new IllegalArgumentException(
        "cannot use the JVM's trust store or key store (" + cause + ")", cause);
  }
}
