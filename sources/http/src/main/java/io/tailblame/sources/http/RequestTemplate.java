package io.tailblame.sources.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.sources.support.Job.Item;
import io.tailblame.sources.support.KeyText;
import io.tailblame.sources.support.Refusal;
import java.net.URI;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a service's own requests for keys: a URL, headers and a body. Safe to share among threads.
 */
final class RequestTemplate {
  /** Keeps a URL within the 2,048 characters of query that the strictest common server takes. */
  private static final int MAX_LIST_CHARS = 1800;

  private final KeyFormat format;
  private final UrlTemplate url;
  private final @Nullable BodyTemplate body;
  private final Map<String, TextTemplate> headers;
  private final String separator;
  private final String decodedSeparator;

  /**
   * The parts in which one request's keys differ, in the key's order, and those that they share.
   */
  private final List<String> listed;

  private final List<String> shared;
  private final List<Placeholder> listedInUrl;

  RequestTemplate(
      KeyFormat format,
      UrlTemplate url,
      @Nullable BodyTemplate body,
      Map<String, TextTemplate> headers,
      String separator) {
    this.format = format;
    this.url = url;
    this.body = body;
    this.headers = headers;
    this.separator = separator;
    this.decodedSeparator = URLDecoder.decode(separator, UTF_8);
    Set<Placeholder> places = new LinkedHashSet<>();
    headers.values().forEach(header -> places.addAll(header.places()));
    if (places.stream().anyMatch(Placeholder::listed)) {
      throw new IllegalArgumentException("put a list of keys in the URL or the body, not a header");
    }
    places.addAll(url.places());
    if (body != null) {
      places.addAll(body.places());
    }
    List<String> names =
        Stream.concat(Stream.of(Placeholder.KEY), format.names().stream()).distinct().toList();
    listed = names.stream().filter(name -> places.contains(new Placeholder(name, true))).toList();
    shared = names.stream().filter(name -> places.contains(new Placeholder(name, false))).toList();
    listedInUrl = url.places().stream().filter(Placeholder::listed).toList();
    places.forEach(place -> requirePart(names, place));
    format.names().forEach(this::requireSent);
    listed.forEach(this::requireOnlyListed);
  }

  private void requirePart(List<String> names, Placeholder place) {
    if (!names.contains(place.name())) {
      throw new IllegalArgumentException(
          format.isWhole()
              ? "put {key} in place of %s, or name the key's parts with key".formatted(place)
              : "%s is no part of the key, which is %s".formatted(place, format));
    }
  }

  private void requireSent(String name) {
    if (Stream.of(name, Placeholder.KEY)
        .noneMatch(it -> listed.contains(it) || shared.contains(it))) {
      throw new IllegalArgumentException(
          "put {%s} in the URL or a header, or in the body as a whole value".formatted(name));
    }
  }

  private void requireOnlyListed(String name) {
    if (shared.contains(name) || shared.contains(Placeholder.KEY)) {
      throw new IllegalArgumentException(
          "a request with {%s...} is for many keys, so it cannot also have {%s}"
              .formatted(name, shared.contains(name) ? name : Placeholder.KEY));
    }
  }

  URI example() {
    return url.example();
  }

  /** Returns the parts in which one request's keys differ. With none, each key has a request. */
  List<String> listed() {
    return listed;
  }

  /** Cuts a key into its parts, or refuses it if a request cannot carry it as it is. */
  WantedKey read(Item item) throws Refusal {
    WantedKey key = new WantedKey(item, format.split(KeyText.of(item.key())));
    url.check(key);
    if (body != null) {
      body.check(key);
    }
    for (TextTemplate header : headers.values()) {
      for (Placeholder place : header.places()) {
        String part = key.part(place.name());
        if (!CommonHeaders.isPrintable(part) || !part.strip().equals(part)) {
          throw new Refusal(
              place
                  + " goes in a header, so it must be printable ASCII with no space at either end");
        }
      }
    }
    for (Placeholder place : listedInUrl) {
      if (key.part(place.name()).isEmpty()) {
        throw new Refusal("a key in a URL's list cannot be empty");
      }
    }
    return key;
  }

  /** Returns what a reply's item for this key is known by. */
  List<String> idOf(WantedKey key) {
    return partsOf(key, listed);
  }

  private static List<String> partsOf(WantedKey key, List<String> names) {
    List<String> parts = new ArrayList<>(names);
    parts.replaceAll(key::part);
    return parts;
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
    Map<List<String>, List<WantedKey>> alike = new LinkedHashMap<>();
    for (WantedKey key : keys) {
      if (holdsSeparator(key)) {
        groups.add(List.of(key));
      } else {
        alike.computeIfAbsent(partsOf(key, shared), parts -> new ArrayList<>()).add(key);
      }
    }
    alike.values().forEach(together -> cut(together, maxKeys, groups));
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
    headers.forEach((name, value) -> filled.put(name, value.fill(keys, part -> part, "")));
    return new Outgoing(
        url.target(keys, separator),
        filled,
        body == null ? null : new Outgoing.Posted("application/json", body.fill(keys)));
  }
}
