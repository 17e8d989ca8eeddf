package io.tailblame.sources.postgres.driver;

import java.util.Properties;
import javax.net.ssl.HostnameVerifier;
import javax.net.ssl.SSLSession;
import org.postgresql.ssl.PGjdbcHostnameVerifier;

/**
 * Makes the driver's own check of a certificate, for the name that the certificate should have. The
 * host that was dialled may be that name with a final dot, or one of its addresses.
 */
public final class NameVerifier implements HostnameVerifier {
  /** The option of a connection that gives the name. */
  public static final String HOST = "tailblameHost";

  private final String host;

  public NameVerifier(Properties options) {
    host = options.getProperty(HOST, "");
  }

  @Override
  public boolean verify(String dialled, SSLSession session) {
    return PGjdbcHostnameVerifier.INSTANCE.verify(host, session);
  }
}
