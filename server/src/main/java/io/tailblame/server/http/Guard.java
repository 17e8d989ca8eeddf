package io.tailblame.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tailblame.cluster.link.Security;
import io.tailblame.server.net.Authorization;
import io.tailblame.server.net.BrowserGuard;
import io.tailblame.server.sidecar.Sidecar;
import java.util.regex.Pattern;

/**
 * Checks the head of each request on one socket. Every request must give the secret, since a proxy
 * may send several clients' requests down one connection.
 */
final class Guard {
  static final String PATH = "/v1/page";
  private static final Pattern WHOLE_URL = Pattern.compile("https?://[^/]+" + PATH);

  private final Security security;
  private boolean authenticated;
  private String userAgent = "";

  Guard(Sidecar sidecar) {
    security = sidecar.security();
    authenticated = !security.hasSecret();
  }

  /** Returns whether any request has given the secret, or none needs to. */
  boolean authenticated() {
    return authenticated;
  }

  /** Returns the last request's {@code User-Agent}, or nothing if it had none. */
  String userAgent() {
    return userAgent;
  }

  void check(HttpRequest head) throws Problem {
    if (security.hasSecret()
        && !Authorization.proves(head.headers().get(HttpHeaderNames.AUTHORIZATION, ""), security)) {
      throw new Problem(
          HttpResponseStatus.UNAUTHORIZED,
          "NOAUTH send the fleet's secret, as Authorization: Bearer SECRET");
    }
    authenticated = true;
    userAgent = head.headers().get(HttpHeaderNames.USER_AGENT, "");
    String fromBrowser = BrowserGuard.NO_BROWSERS.refusal(head);
    if (fromBrowser != null) {
      throw new Problem(HttpResponseStatus.FORBIDDEN, "BADREQUEST " + fromBrowser);
    }
    if (!head.uri().equals(PATH) && !WHOLE_URL.matcher(head.uri()).matches()) {
      throw new Problem(
          HttpResponseStatus.NOT_FOUND,
          "BADREQUEST POST pages to " + PATH + ", with no query. Status is on the --http port");
    }
    if (!head.method().equals(HttpMethod.POST)) {
      throw new Problem(HttpResponseStatus.METHOD_NOT_ALLOWED, "BADREQUEST use POST");
    }
  }
}
