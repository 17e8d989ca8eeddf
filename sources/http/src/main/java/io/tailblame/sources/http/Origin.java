package io.tailblame.sources.http;

import java.net.URI;

/**
 * Where a URL's requests go.
 *
 * @param authority the host and any port, as the URL spells them
 */
record Origin(boolean secure, String host, int port, String authority) {
  static Origin of(URI url) {
    boolean secure = url.getScheme().equals("https");
    int port = url.getPort() >= 0 ? url.getPort() : secure ? 443 : 80;
    return new Origin(
        secure, url.getHost().replaceAll("[\\[\\]]", ""), port, url.getRawAuthority());
  }

  /** Returns the rest of a URL, as a request line gives it. */
  static String target(URI url) {
    String path = url.getRawPath().isEmpty() ? "/" : url.getRawPath();
    return url.getRawQuery() == null ? path : path + "?" + url.getRawQuery();
  }
}
