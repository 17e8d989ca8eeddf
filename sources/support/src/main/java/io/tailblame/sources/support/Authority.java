package io.tailblame.sources.support;

import java.net.URI;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A URL's host and port. {@link URI#getHost} knows no name with an underscore, as containers have.
 *
 * @param host a name or address, with no brackets
 */
public record Authority(String host, int port) {
  private static final Pattern FORM =
      Pattern.compile("(?:([\\w.-]+)|\\[([^]]+)])(?::(\\d{1,9})?)?");

  /** Returns null if the URL has no host, or has a user. */
  public static @Nullable Authority of(URI url, int defaultPort) {
    Matcher parts = FORM.matcher(url.getRawAuthority() == null ? "" : url.getRawAuthority());
    if (!parts.matches()) {
      return null;
    }
    int port = parts.group(3) == null ? defaultPort : Integer.parseInt(parts.group(3));
    if (port > 65_535) {
      throw new IllegalArgumentException("write a port up to 65535");
    }
    return new Authority(parts.group(1) == null ? parts.group(2) : parts.group(1), port);
  }
}
