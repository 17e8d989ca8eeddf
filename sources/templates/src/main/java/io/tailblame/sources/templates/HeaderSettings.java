package io.tailblame.sources.templates;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.plugin.Setting;
import io.tailblame.sources.support.ClientTls;
import java.net.URLEncoder;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The headers that a backend was given, and their part in its dataset. For one thread at a time.
 */
public final class HeaderSettings {
  public static final String AUTHORIZATION = "Authorization";
  private static final String DATASET = "Tailblame-Dataset";
  private static final Set<String> FRAMING =
      Set.of("content-length", "transfer-encoding", "connection", "upgrade", "expect", "range");

  /** Each header's value, or the account that stands for a value that rotates. */
  private final NavigableMap<String, String> written = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private final Map<String, Supplier<String>> rotating =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  public void put(String name, String value) {
    if (!name.matches("[\\w!#$%&'*+.^`|~-]+")) {
      throw new IllegalArgumentException("a header's name cannot hold spaces or separators");
    }
    if (FRAMING.contains(name.toLowerCase(Locale.ROOT))) {
      throw new IllegalArgumentException("the " + name + " header cannot be set; remove it");
    }
    if (!HeaderValue.isPrintable(value)) {
      throw new IllegalArgumentException("a header's value must be printable ASCII, on one line");
    }
    written.put(name, value);
    rotating.remove(name);
  }

  public void putRotating(String name, String account, Supplier<String> value) {
    put(name, account);
    rotating.put(name, value);
  }

  /** Adds the headers of a mapping in the fleet file. */
  public void read(Setting headers) {
    boolean dataIsNamed = headers.entries().keySet().stream().anyMatch(DATASET::equalsIgnoreCase);
    headers
        .entries()
        .forEach(
            (name, value) ->
                read(name, value, dataIsNamed && name.equalsIgnoreCase(AUTHORIZATION)));
  }

  private void read(String name, Setting value, boolean mayBeEdited) {
    Supplier<String> secret = value.secret();
    String now = secret.get().strip();
    String account = mayBeEdited ? "" : value.secretAsWritten().strip();
    try {
      put(name, now);
      if (mayBeEdited || !account.equals(now)) {
        putRotating(name, URLEncoder.encode(account, UTF_8), secret);
      }
    } catch (IllegalArgumentException e) {
      throw value.error(String.valueOf(e.getMessage()));
    }
  }

  /** Returns the value of a header that never changes, or null. */
  public @Nullable String constant(String name) {
    return rotating.containsKey(name) ? null : written.get(name);
  }

  /** Returns a copy of the headers, in which names ignore case. */
  public NavigableMap<String, Supplier<String>> suppliers() {
    NavigableMap<String, Supplier<String>> all = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    written.forEach((name, value) -> all.put(name, rotating.getOrDefault(name, () -> value)));
    return all;
  }

  /** Returns all but the credential, for the dataset. */
  public Map<String, String> inDataset() {
    Map<String, String> named = new TreeMap<>(written);
    named.remove(AUTHORIZATION);
    return named;
  }

  /**
   * A token or a client certificate can select a tenant, so its digest is in the dataset too,
   * unless a {@code Tailblame-Dataset} header names the data instead.
   */
  public UUID credential(ClientTls tls) {
    String certificate = tls.account().isEmpty() ? "" : "\n" + tls.account();
    String credential =
        written.containsKey(DATASET) ? "" : written.getOrDefault(AUTHORIZATION, "") + certificate;
    return UUID.nameUUIDFromBytes(credential.getBytes(UTF_8));
  }
}
