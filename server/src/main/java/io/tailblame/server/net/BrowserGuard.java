package io.tailblame.server.net;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.NetUtil;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Security;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the web sites that are open in a browser out of an HTTP port.
 *
 * <p>A site can send requests to loopback, and can make its own name resolve there, after which the
 * browser takes the port for a part of that site. But it cannot forge two headers. A browser gives
 * the site in {@code Origin}, on every request but a GET or a HEAD, and gives the name that it
 * dialled in {@code Host}.
 */
public final class BrowserGuard {
  /** For a port that no browser has reason to use. */
  public static final BrowserGuard NO_BROWSERS = new BrowserGuard(false, false, "");

  private final boolean hasDashboard;
  private final boolean hasSecret;
  private final String ownName;

  private BrowserGuard(boolean hasDashboard, boolean hasSecret, String ownName) {
    this.hasDashboard = hasDashboard;
    this.hasSecret = hasSecret;
    this.ownName = ownName;
  }

  /** Returns the guard of a port whose own pages may use it. */
  static BrowserGuard ofDashboard(Security security, Address listen) {
    return new BrowserGuard(true, security.hasSecret(), listen.host());
  }

  /** Returns why a request is refused, or null if no other site can have sent it. */
  public @Nullable String refusal(HttpRequest request) {
    HttpHeaders headers = request.headers();
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    if (!hasDashboard) {
      return origin == null
          ? null
          : "a request with an Origin header comes from a browser, and is refused";
    }
    if (hasSecret) {
      return null; // A browser keeps a password for one name, and asks before it posts JSON.
    }
    String host = headers.get(HttpHeaderNames.HOST, "");
    boolean mayBeBrowser = origin != null || !request.method().equals(HttpMethod.POST);
    if (mayBeBrowser && mayBeWebSite(host)) {
      return "with no secret, dial this port as localhost, or by its address";
    }
    boolean ownOrigin =
        origin == null
            || origin.endsWith("://" + host)
            || headers.contains("sec-fetch-site", "same-origin", true);
    return ownOrigin ? null : "another site's page may not use this port";
  }

  /** No site can own an address, or a name that has no dot or is under localhost. */
  private boolean mayBeWebSite(String host) {
    String name = host.replaceFirst(":\\d*$", "").toLowerCase(Locale.ROOT);
    return name.contains(".")
        && !name.endsWith(".localhost")
        && !name.equalsIgnoreCase(ownName)
        && NetUtil.createByteArrayFromIpAddressString(name) == null;
  }
}
