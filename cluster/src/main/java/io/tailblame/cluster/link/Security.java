package io.tailblame.cluster.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * A fleet's shared secret and TLS settings, and the guard that keeps it on loopback without one.
 */
public final class Security {
  /** No secret and no TLS, so loopback only. */
  public static final Security NONE = new Security(List.of(), null, "");

  /** The shortest secret. Anyone who records a handshake can test guesses at it offline. */
  public static final int MIN_SECRET_CHARS = 16;

  private static final String HMAC = "HmacSHA256";

  /**
   * What is left of {@code $NAME} or {@code $(NAME)} in a fleet file, or of an unset {@code
   * ${NAME}} in Spring.
   */
  private static final Pattern UNFILLED =
      Pattern.compile("\\$[A-Z][A-Z0-9_]*|\\$\\{.*}|\\$\\(.*\\)");

  /** The one that it proves itself with, if any, and then any other that it accepts. */
  private final List<byte[]> secrets;

  private final @Nullable Tls tls;
  private final String fleetName;

  private Security(List<byte[]> secrets, @Nullable Tls tls, String fleetName) {
    this.fleetName = fleetName;
    this.secrets = secrets;
    this.tls = tls;
  }

  /** Returns settings with a secret. White space around it, such as a last newline, is ignored. */
  public static Security withSecret(String secret) {
    return new Security(List.of(checked(secret)), null, "");
  }

  /**
   * Returns settings that also let in whoever gives another secret, so that a fleet can move from
   * one to the next with no outage. This process still gives only its own.
   */
  public Security alsoAccepting(String secret) {
    if (!hasSecret()) {
      throw new IllegalArgumentException("there is no secret of its own to add it to; set one");
    }
    return new Security(List.of(secrets.get(0), checked(secret)), tls, fleetName);
  }

  private static byte[] checked(String secret) {
    String stripped = secret.strip();
    if (UNFILLED.matcher(stripped).matches()) {
      throw new IllegalArgumentException(
          "the secret is the name of a variable, which anyone could guess: write it as ${NAME},"
              + " and set that variable");
    }
    if (stripped.length() < MIN_SECRET_CHARS) {
      throw new IllegalArgumentException(
          "the secret needs at least "
              + MIN_SECRET_CHARS
              + " characters: make one with `openssl rand -hex 32`");
    }
    return stripped.getBytes(UTF_8);
  }

  /** Returns {@link #NONE} for null, and otherwise what {@link #withSecret} does. */
  public static Security withSecretIfAny(@Nullable String secret) {
    return secret == null ? NONE : withSecret(secret);
  }

  public Security withTls(Tls tls) {
    return new Security(secrets, tls, fleetName);
  }

  /**
   * Returns settings that name the fleet. A process that gives a name links only with those that
   * give the same. Between two that give none, their {@link Identity} decides.
   */
  public Security withFleetName(String name) {
    if (!name.matches("[A-Za-z0-9_.-]{1,64}")) {
      throw new IllegalArgumentException("write up to 64 letters, digits, '.', '-' or '_'");
    }
    return new Security(secrets, tls, name);
  }

  /** Returns the fleet's name, which is empty if it has none. */
  public String fleetName() {
    return fleetName;
  }

  /** Starts an accepted connection's pipeline with TLS, if that is on. */
  void secureAccepted(Channel channel, Executor handshakes) {
    if (tls != null) {
      channel.pipeline().addLast(tls.newServerHandler(channel, handshakes, Tls.Use.LINKS));
    }
  }

  /** Does so for a client of pages, which may then agree on HTTP/2 in its handshake. */
  void securePages(Channel channel, Executor handshakes, boolean prefersHttp1) {
    if (tls != null) {
      Tls.Use use = prefersHttp1 ? Tls.Use.PAGES_BY_HTTP_1 : Tls.Use.PAGES_BY_HTTP_2;
      channel.pipeline().addLast(tls.newServerHandler(channel, handshakes, use));
    }
  }

  /** Does so for a dialled one. Those are few, and so need not queue behind a crowd of clients. */
  void secureDialled(Channel channel) {
    if (tls != null) {
      channel.pipeline().addLast(tls.newClientHandler(channel.alloc()));
    }
  }

  public boolean hasSecret() {
    return !secrets.isEmpty();
  }

  /** Returns whether a client's password is a secret, in a time that does not depend on it. */
  public boolean matches(byte[] password) {
    return secrets.stream().anyMatch(secret -> MessageDigest.isEqual(password, secret));
  }

  /**
   * Resolves an address to listen on, which may block.
   *
   * @throws IllegalArgumentException if it is unknown, or is not loopback and there is no secret
   */
  public InetSocketAddress checkBind(Address address) {
    InetSocketAddress resolved = new InetSocketAddress(address.host(), address.port());
    if (resolved.isUnresolved()) {
      throw new IllegalArgumentException("cannot listen on " + address + ": unknown host");
    }
    if (!allows(resolved)) {
      throw new IllegalArgumentException(
          "refusing to listen on " + address + " without a secret: set one, or use 127.0.0.1");
    }
    return resolved;
  }

  /** Refuses an address that needs a secret, if there is none. Only then does it look a name up. */
  public void checkAllowed(Address address) {
    if (!hasSecret()) {
      checkBind(address);
    }
  }

  boolean allows(InetSocketAddress resolved) {
    return hasSecret() || resolved.getAddress().isLoopbackAddress();
  }

  /** Returns these settings with just the secret that signed the parts, or null if none did. */
  @Nullable Security signerOf(byte[] signature, byte[]... parts) {
    Stream<Security> candidates =
        hasSecret()
            ? secrets.stream().map(one -> new Security(List.of(one), tls, fleetName))
            : Stream.of(this);
    return candidates
        .filter(each -> MessageDigest.isEqual(signature, each.sign(parts)))
        .findFirst()
        .orElse(null);
  }

  /** Returns a keyed hash of the parts. With no secret, the key is one that everybody knows. */
  byte[] sign(byte[]... parts) {
    try {
      Mac mac = Mac.getInstance(HMAC);
      mac.init(new SecretKeySpec(hasSecret() ? secrets.get(0) : new byte[1], HMAC));
      for (byte[] part : parts) {
        mac.update((part.length + ":").getBytes(UTF_8));
        mac.update(part);
      }
      return mac.doFinal();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every Java runtime has " + HMAC, e);
    }
  }
}
