package io.tailblame.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.tailblame.cluster.link.Address;
import io.tailblame.server.config.Fleet;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.util.Base64;
import javax.net.ssl.HttpsURLConnection;

/** Fetches a process's status with the fleet's secret and TLS settings. */
public final class StatusClient {
  private static final int TIMEOUT_MILLIS = 3000;
  private static final int MAX_BYTES = 16 << 20;
  private static final int NOT_HTTP = -1;

  private final Fleet fleet;

  public StatusClient(Fleet fleet) {
    this.fleet = fleet;
  }

  public String fetch(Address address) throws IOException {
    Path trust = fleet.trust();
    URI uri = URI.create((trust == null ? "http://" : "https://") + address + "/status");
    HttpURLConnection request = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    if (trust != null) {
      SslContextBuilder tls =
          SslContextBuilder.forClient().sslProvider(SslProvider.JDK).trustManager(trust.toFile());
      ((HttpsURLConnection) request)
          .setSSLSocketFactory(((JdkSslContext) tls.build()).context().getSocketFactory());
    }
    if (fleet.secret() != null) {
      byte[] credentials = (":" + fleet.secret()).getBytes(UTF_8);
      request.setRequestProperty(
          "Authorization", "Basic " + Base64.getEncoder().encodeToString(credentials));
    }
    request.setInstanceFollowRedirects(false);
    request.setConnectTimeout(TIMEOUT_MILLIS);
    request.setReadTimeout(TIMEOUT_MILLIS);
    int code = request.getResponseCode();
    if (code == HttpURLConnection.HTTP_UNAUTHORIZED) {
      throw new IOException("its secret is not the one in this file");
    }
    if (code == NOT_HTTP || code == HttpURLConnection.HTTP_NOT_FOUND) {
      throw new IOException(
          "that is not a tailblame process's --http port, which on a controller is its own port + 1");
    }
    try (InputStream body = request.getInputStream()) {
      return new String(body.readNBytes(MAX_BYTES), UTF_8);
    }
  }
}
