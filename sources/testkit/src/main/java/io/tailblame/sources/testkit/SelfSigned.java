package io.tailblame.sources.testkit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** A new key, with its certificate. */
public final class SelfSigned {
  private static final String ALIAS = "test";
  private static final char[] PASSWORD = "password".toCharArray();

  private final KeyStore store;

  /** Names {@code 127.0.0.1} and nothing else. */
  public SelfSigned() throws IOException, GeneralSecurityException {
    this("IP:127.0.0.1");
  }

  /** Takes the names as OpenSSL does, such as {@code DNS:shop_db}. */
  public SelfSigned(String names) throws IOException, GeneralSecurityException {
    try (Child scratch = new Child()) {
      String make =
          "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test"
              + " -keyout key.pem -out certificate.pem -addext subjectAltName="
              + names;
      String pack =
          "openssl pkcs12 -export -in certificate.pem -inkey key.pem -out store.p12 -name %s -passout pass:%s"
              .formatted(ALIAS, new String(PASSWORD));
      scratch.run(List.of(make.split(" ")));
      scratch.run(List.of(pack.split(" ")));
      store = KeyStore.getInstance(scratch.directory().resolve("store.p12").toFile(), PASSWORD);
    }
  }

  /** Returns a context that shows this certificate, and trusts no other. */
  public SSLContext context() throws GeneralSecurityException {
    KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(store, PASSWORD);
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context;
  }

  public void writePem(Path certificate, Path key) throws IOException, GeneralSecurityException {
    writePem(certificate, "CERTIFICATE", store.getCertificate(ALIAS).getEncoded());
    writePem(key, "PRIVATE KEY", store.getKey(ALIAS, PASSWORD).getEncoded());
  }

  private static void writePem(Path file, String label, byte[] der) throws IOException {
    String text = Base64.getMimeEncoder().encodeToString(der);
    Files.writeString(
        file, "-----BEGIN " + label + "-----\n" + text + "\n-----END " + label + "-----\n");
  }
}
