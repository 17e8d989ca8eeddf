package io.tailblame.sources.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.sources.support.Job.Item;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.BodyTemplate;
import io.tailblame.sources.templates.KeyFormat;
import io.tailblame.sources.templates.KeyPlaces;
import io.tailblame.sources.templates.Placeholder;
import io.tailblame.sources.templates.WantedKey;
import java.net.URI;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes a service's own requests for keys: a URL, headers and a body. Safe to share among threads.
 */
final class RequestTemplate {
  /** Keeps a URL within the 2,048 characters of query that the strictest common server takes. */
  private static final int MAX_LIST_CHARS = 1800;

  private final KeyPlaces places;
  private final UrlTemplate url;
  private final @Nullable BodyTemplate body;
  private final Map<String, HeaderTemplate> headers;
  private final String separator;
  private final String decodedSeparator;
  private final List<Placeholder> listedInUrl;

  RequestTemplate(
      KeyFormat format,
      UrlTemplate url,
      @Nullable BodyTemplate body,
      Map<String, HeaderTemplate> headers,
      String separator) {
    this.url = url;
    this.body = body;
    this.headers = headers;
    this.separator = separator;
    this.decodedSeparator = URLDecoder.decode(separator, UTF_8);
    Set<Placeholder> all = new LinkedHashSet<>();
    headers.values().forEach(header -> all.addAll(header.places()));
    if (all.stream().anyMatch(Placeholder::listed)) {
      throw new IllegalArgumentException("put a list of keys in the URL or the body, not a header");
    }
    all.addAll(url.places());
    if (body != null) {
      all.addAll(body.places());
    }
    this.places = new KeyPlaces(format, all);
    listedInUrl = url.places().stream().filter(Placeholder::listed).toList();
  }

  URI example() {
    return url.example();
  }

  KeyPlaces places() {
    return places;
  }

  /** Cuts a key into its parts, or refuses it if a request cannot carry it as it is. */
  WantedKey read(Item item) throws Refusal {
    WantedKey key = places.read(item);
    url.check(key);
    if (body != null) {
      body.check(key);
    }
    for (HeaderTemplate header : headers.values()) {
      header.check(key);
    }
    for (Placeholder place : listedInUrl) {
      if (key.part(place.name()).isEmpty()) {
        throw new Refusal("a key in a URL's list cannot be empty");
      }
    }
    return key;
  }

  /** Returns whether a service that decodes its list before it splits it would cut this key up. */
  boolean holdsSeparator(WantedKey key) {
    for (Placeholder place : listedInUrl) {
      if (key.part(place.name()).contains(decodedSeparator)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the keys of each request, in as few requests as will carry them. */
  List<List<WantedKey>> group(List<WantedKey> keys, int maxKeys) {
    List<List<WantedKey>> groups = new ArrayList<>();
    List<WantedKey> others = new ArrayList<>();
    for (WantedKey key : keys) {
      if (holdsSeparator(key)) {
        groups.add(List.of(key));
      } else {
        others.add(key);
      }
    }
    places.alike(others).forEach(together -> cut(together, maxKeys, groups));
    return groups;
  }

  private void cut(List<WantedKey> keys, int maxKeys, List<List<WantedKey>> groups) {
    int from = 0;
    int chars = 0;
    for (int i = 0; i < keys.size(); i++) {
      int more = charsInUrl(keys.get(i));
      if (i > from && (i - from == maxKeys || chars + more > MAX_LIST_CHARS)) {
        groups.add(keys.subList(from, i));
        from = i;
        chars = 0;
      }
      chars += more;
    }
    groups.add(keys.subList(from, keys.size()));
  }

  private int charsInUrl(WantedKey key) {
    int chars = 0;
    for (Placeholder place : listedInUrl) {
      chars += Protocol.escape(key.part(place.name())).length() + separator.length();
    }
    return chars;
  }

  /** Returns the request for one key, or for one of {@link #group}'s groups. */
  Outgoing fill(List<WantedKey> keys) {
    Map<String, String> filled = new HashMap<>();
    headers.forEach((name, value) -> filled.put(name, value.fill(keys)));
    return new Outgoing(
        url.target(keys, separator),
        filled,
        body == null ? null : new Outgoing.Posted("application/json", body.fill(keys)));
  }
}
