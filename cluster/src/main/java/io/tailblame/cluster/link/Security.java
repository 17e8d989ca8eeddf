package io.tailblame.cluster.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * A fleet's shared secret and TLS settings, and the guard that keeps it on loopback without one.
 */
public final class Security {
  /** No secret and no TLS, so loopback only. */
  public static final Security NONE = new Security(null, null);

  /** The shortest secret. Anyone who records a handshake can test guesses at it offline. */
  public static final int MIN_SECRET_CHARS = 16;

  private static final String HMAC = "HmacSHA256";

  /** What is left of {@code $NAME} in a fleet file, or of an unset {@code ${NAME}} in Spring. */
  private static final Pattern UNFILLED = Pattern.compile("\\$[A-Z][A-Z0-9_]*|\\$\\{[\\w.-]+}");

  private final byte @Nullable [] secret;
  private final @Nullable Tls tls;

  private Security(byte @Nullable [] secret, @Nullable Tls tls) {
    this.secret = secret;
    this.tls = tls;
  }

  /** Returns settings with a secret. White space around it, such as a last newline, is ignored. */
  public static Security withSecret(String secret) {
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
    return new Security(stripped.getBytes(UTF_8), null);
  }

  /** Returns {@link #NONE} for null, and otherwise what {@link #withSecret} does. */
  public static Security withSecretIfAny(@Nullable String secret) {
    return secret == null ? NONE : withSecret(secret);
  }

  public Security withTls(Tls tls) {
    return new Security(secret, tls);
  }

  public @Nullable Tls tls() {
    return tls;
  }

  public boolean hasSecret() {
    return secret != null;
  }

  /** Returns whether a client's password is the secret, in a time that does not depend on it. */
  public boolean matches(byte[] password) {
    return secret != null && MessageDigest.isEqual(password, secret);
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

  boolean allows(InetSocketAddress resolved) {
    return secret != null || resolved.getAddress().isLoopbackAddress();
  }

  /** Returns a keyed hash of the parts. With no secret, the key is one that everybody knows. */
  byte[] sign(byte[]... parts) {
    try {
      Mac mac = Mac.getInstance(HMAC);
      mac.init(new SecretKeySpec(secret == null ? new byte[1] : secret, HMAC));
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
