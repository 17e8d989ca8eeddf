package io.tailblame.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.tailblame.cluster.link.Address;
import io.tailblame.server.config.Fleet;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Base64;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/**
 * Fetches a process's status with the fleet's secret and TLS settings.
 *
 * <p>It writes the request itself, since the JDK's clients dial only the first address of a name,
 * and a name may stand for every controller.
 */
public final class StatusClient {
  private static final int TIMEOUT_MILLIS = 3000;
  private static final int MAX_BYTES = 16 << 20;
  private static final String OK = "HTTP/1.1 200";
  private static final String UNAUTHORIZED = "HTTP/1.1 401";

  private final Fleet fleet;

  public StatusClient(Fleet fleet) {
    this.fleet = fleet;
  }

  public String fetch(Address address) throws IOException {
    return fetch(address, InetAddress.getByName(address.host()));
  }

  /** Asks one of the machines that the address stands for. */
  String fetch(Address address, InetAddress machine) throws IOException {
    try (Socket plain = new Socket(Proxy.NO_PROXY)) {
      plain.connect(new InetSocketAddress(machine, address.port()), TIMEOUT_MILLIS);
      plain.setSoTimeout(TIMEOUT_MILLIS);
      Path trust = fleet.trust();
      Socket socket = trust == null ? plain : secure(plain, address, trust);
      socket.getOutputStream().write(request().getBytes(UTF_8));
      return body(socket.getInputStream());
    }
  }

  private static Socket secure(Socket plain, Address address, Path trust) throws IOException {
    SslContextBuilder tls =
        SslContextBuilder.forClient().sslProvider(SslProvider.JDK).trustManager(trust.toFile());
    SSLSocket socket =
        (SSLSocket)
            ((JdkSslContext) tls.build())
                .context()
                .getSocketFactory()
                .createSocket(plain, address.host(), address.port(), /* autoClose= */ true);
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    socket.setSSLParameters(parameters);
    return socket;
  }

  private String request() {
    String request = "GET /status HTTP/1.0\r\n";
    if (fleet.secret() != null) {
      byte[] credentials = (":" + fleet.secret()).getBytes(UTF_8);
      request += "Authorization: Basic " + Base64.getEncoder().encodeToString(credentials) + "\r\n";
    }
    return request + "\r\n";
  }

  private static String body(InputStream reply) throws IOException {
    String status = new String(reply.readNBytes(OK.length()), UTF_8);
    if (status.equals(UNAUTHORIZED)) {
      throw new IOException("its secret is not the one in this file");
    }
    if (status.isEmpty()) {
      throw new IOException("it hung up; check that it and this file agree on tls");
    }
    if (!status.equals(OK)) {
      throw new IOException(
          "that is not a tailblame process's --http port, which on a controller is its own port + 1");
    }
    String rest = new String(reply.readNBytes(MAX_BYTES), UTF_8);
    return rest.substring(rest.indexOf("\r\n\r\n") + 1).strip();
  }
}
