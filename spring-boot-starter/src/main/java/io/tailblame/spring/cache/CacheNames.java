package io.tailblame.spring.cache;

import static io.tailblame.spring.cache.CacheableProperties.PREFIX;

import io.tailblame.spring.cache.CacheableProperties.OneCache;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.boot.context.properties.source.ConfigurationPropertyName;
import org.springframework.boot.context.properties.source.ConfigurationPropertyName.Form;
import org.springframework.boot.context.properties.source.ConfigurationPropertySources;
import org.springframework.boot.context.properties.source.IterableConfigurationPropertySource;
import org.springframework.core.env.Environment;

/**
 * Ties each {@code caches.NAME} property to its cache. Spring Boot gives a name in small letters if
 * it came from the environment, and with no punctuation unless it was in brackets.
 */
final class CacheNames {
  private static final Logger LOG = LoggerFactory.getLogger(CacheNames.class);
  private static final ConfigurationPropertyName CACHES =
      ConfigurationPropertyName.of(PREFIX + ".caches");

  /** An environment variable may have two words for the last. */
  private static final Set<String> SETTINGS = Set.of("enabled", "watch", "maxstaleness", "max");

  private CacheNames() {}

  static String uniform(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\p{N}]", "");
  }

  /** Returns the settings under the names that the app's caches have. */
  static Map<String, OneCache> respelt(Map<String, OneCache> settings, Set<String> caches) {
    Map<String, OneCache> respelt = new LinkedHashMap<>();
    settings.forEach(
        (given, one) -> {
          List<String> meant =
              caches.contains(given)
                  ? List.of(given)
                  : caches.stream()
                      .filter(it -> uniform(it).equals(uniform(given)))
                      .sorted()
                      .toList();
          String name = meant.isEmpty() ? given : meant.get(0);
          OneCache twin = respelt.put(name, one); // Two sources may each give the same settings.
          if (meant.size() > 1 || (twin != null && !twin.equals(one))) {
            throw new IllegalStateException(
                "%s.caches.%s does not name one cache by one spelling. In each of its properties, write the name as in %s"
                    .formatted(PREFIX, given, CacheableProperties.switchOf(name)));
          }
        });
    return respelt;
  }

  /** Stops the app for a property that Spring Boot would pass over, as when a name has a dot. */
  static void refuseUnbound(Environment environment) {
    int at = CACHES.getNumberOfElements() + 1;
    for (var source : ConfigurationPropertySources.get(environment)) {
      if (source instanceof IterableConfigurationPropertySource names) {
        for (ConfigurationPropertyName name : names.filter(CACHES::isAncestorOf)) {
          if (name.getNumberOfElements() > at
              && !SETTINGS.contains(name.getElement(at, Form.UNIFORM))) {
            throw new IllegalStateException(
                "%s is no setting of a cache. Those are enabled, watch and max-staleness. Write a cache's name in brackets if it has a dot, as in caches.[login.codes].enabled. In an environment variable, leave the name's punctuation out"
                    .formatted(name));
          }
        }
      }
    }
  }

  /** Stops the app for a property that names no known cache, but nearly names one that has none. */
  static void refuseMisspelt(
      Map<String, OneCache> settings, Set<String> annotated, Collection<String> others) {
    for (String given : settings.keySet()) {
      if (annotated.contains(given) || others.contains(given)) {
        continue;
      }
      for (String cache : annotated) {
        if (!settings.containsKey(cache) && areOneSlipApart(uniform(given), uniform(cache))) {
          throw new IllegalStateException(
              "%s.caches.%s names no cache that an annotation does. If it means %s, correct it. If it means another cache, also set %s=true"
                  .formatted(PREFIX, given, cache, CacheableProperties.switchOf(cache)));
        }
      }
      if (!settings.get(given).enabled()) {
        LOG.warn(
            "Cache {} is turned off, but may be misspelt: annotations name {}", given, annotated);
      }
    }
  }

  /** A slip adds, drops or changes a letter, or swaps two. */
  private static boolean areOneSlipApart(String one, String other) {
    return withAndWithoutEachLetter(one).stream()
        .anyMatch(withAndWithoutEachLetter(other)::contains);
  }

  private static List<String> withAndWithoutEachLetter(String name) {
    return IntStream.rangeClosed(0, name.length())
        .mapToObj(i -> name.substring(0, i) + name.substring(Math.min(i + 1, name.length())))
        .toList();
  }
}
