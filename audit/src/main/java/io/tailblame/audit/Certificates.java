package io.tailblame.audit;

import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Two unrelated certificates, made with the command in docs/security.md. */
public final class Certificates {
  public static final String FLEET = "fleet";
  public static final String OTHER = "other";

  private static final String COMMAND =
      "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -days 825"
          + " -subj /CN=tailblame -addext subjectAltName=DNS:localhost,IP:127.0.0.1"
          + " -keyout %1$s.key -out %1$s.crt";

  private Certificates() {}

  /** Writes them, and has this process's clients trust both. */
  public static void make(Path root)
      throws IOException, InterruptedException, GeneralSecurityException {
    KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
    trusted.load(null, null);
    for (String name : List.of(FLEET, OTHER)) {
      var openssl = new ProcessBuilder(COMMAND.formatted(name).split(" "));
      openssl.directory(root.toFile()).redirectError(Redirect.DISCARD).start().waitFor();
      try (InputStream pem = Files.newInputStream(root.resolve(name + ".crt"))) {
        trusted.setCertificateEntry(
            name, CertificateFactory.getInstance("X.509").generateCertificate(pem));
      }
    }
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(trusted);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    SSLContext.setDefault(context);
  }

  /** The line of a fleet file, in a directory under the root, that shows and trusts that one. */
  public static String setting(String name) {
    return "tls: {certificate: ../%1$s.crt, key: ../%1$s.key, trust: ../%1$s.crt}\n"
        .formatted(name);
  }
}
