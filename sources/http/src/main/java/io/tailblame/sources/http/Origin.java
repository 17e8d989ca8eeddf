package io.tailblame.sources.http;

import io.tailblame.sources.support.Authority;
import java.net.URI;

/**
 * Where a URL's requests go.
 *
 * @param authority the host and any port, as the URL spells them
 */
record Origin(boolean secure, String host, int port, String authority) {
  static final String NO_HOST = "start the URL with http://host or https://host";

  static Origin of(URI url) {
    boolean secure = url.getScheme().equals("https");
    Authority at = Authority.of(url, secure ? 443 : 80);
    if (at == null) {
      throw new IllegalArgumentException(NO_HOST);
    }
    return new Origin(secure, at.host(), at.port(), url.getRawAuthority());
  }

  /** Returns the rest of a URL, as a request line gives it. */
  static String target(URI url) {
    String path = url.getRawPath().isEmpty() ? "/" : url.getRawPath();
    return url.getRawQuery() == null ? path : path + "?" + url.getRawQuery();
  }
}
