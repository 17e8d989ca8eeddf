package io.tailblame.spring.cache;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.bind.DefaultValue;

/**
 * The properties under {@code tailblame.cacheable}.
 *
 * @param enabled whether tailblame serves Spring's cache annotations
 * @param changeTable the table, in the app's database, through which instances hear of evictions
 * @param timeToLive the longest that the table may keep an entry cached: by default the {@code
 *     expireAfterWrite} of {@code spring.cache.caffeine.spec}, or 10 minutes
 * @param leaveUnnamedCaches whether a cache that no annotation or property names is left to the
 *     app's manager, with no bound. Otherwise such a cache is refused.
 * @param mysql how MySQL or MariaDB is followed
 * @param caches the settings of single caches, by name
 */
public record CacheableProperties(
    boolean enabled,
    @Nullable String changeTable,
    @Nullable Duration timeToLive,
    boolean leaveUnnamedCaches,
    @DefaultValue Mysql mysql,
    @DefaultValue Map<String, OneCache> caches) {
  static final String PREFIX = "tailblame.cacheable";

  private static final OneCache USUAL = new OneCache(true, Map.of(), null);

  /**
   * The settings of one cache.
   *
   * @param enabled false leaves the cache to the app's manager, with no bound
   * @param watch each table whose writes change its values, and the column that holds the cached
   *     method's first argument, or {@code *} if a write may change any value
   * @param maxStaleness how long after a write its old value may be served, if longer than 2 s
   */
  public record OneCache(
      @DefaultValue("true") boolean enabled,
      @DefaultValue Map<String, String> watch,
      @Nullable Duration maxStaleness) {
    boolean watchesAColumn() {
      return watch.values().stream().anyMatch(column -> !column.strip().equals("*"));
    }
  }

  /**
   * The settings for MySQL and MariaDB.
   *
   * @param triggers whether to make triggers, and not read the binary log. That needs no right to
   *     replicate, but it is off because triggers can harm the app's writes and backups: see
   *     journal/spring-on-the-binary-log.md. Turn it on only if no user may read that log.
   * @param binlogUser who reads the binary log, if not the app's own user
   * @param binlogPassword that user's password
   */
  public record Mysql(
      boolean triggers, @Nullable String binlogUser, @DefaultValue("") String binlogPassword) {
    public Mysql {
      if (triggers && binlogUser != null) {
        throw new IllegalArgumentException(
            "set %s.mysql.triggers or binlog-user, but not both".formatted(PREFIX));
      }
    }

    @Override
    public String toString() {
      return "Mysql[triggers=%s, binlogUser=%s]".formatted(triggers, binlogUser);
    }
  }

  public CacheableProperties {
    if (changeTable == null && caches.values().stream().anyMatch(one -> !one.watch().isEmpty())) {
      throw new IllegalArgumentException("to watch a table, set " + PREFIX + ".change-table");
    }
    if (timeToLive != null && timeToLive.compareTo(Duration.ofSeconds(1)) < 0) {
      throw new IllegalArgumentException(
          PREFIX + ".time-to-live must be at least 1s; give it a unit, as in 10m");
    }
  }

  OneCache of(String cache) {
    return caches.getOrDefault(cache, USUAL);
  }

  /** Returns these properties with each cache's name spelt as the app spells it. */
  CacheableProperties spelt(Set<String> names) {
    return new CacheableProperties(
        enabled,
        changeTable,
        timeToLive,
        leaveUnnamedCaches,
        mysql,
        CacheNames.respelt(caches, names));
  }

  /** Returns the name of a cache's {@code enabled} property. */
  static String switchOf(String cache) {
    return "%s.caches.%s.enabled"
        .formatted(PREFIX, cache.matches("[\\w-]+") ? cache : '[' + cache + ']');
  }
}
