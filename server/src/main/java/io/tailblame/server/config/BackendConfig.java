package io.tailblame.server.config;

import static java.util.stream.Collectors.toSet;

import io.tailblame.allocator.plan.BackendRule;
import io.tailblame.engine.BackendSettings;
import io.tailblame.plugin.StandInRule;
import io.tailblame.source.Source;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One backend of the fleet file. Its {@code source} section is read only by {@link #connector}, so
 * that a controller needs no backend's password.
 */
public final class BackendConfig {
  private static final Pattern JDBC_URL = Pattern.compile("jdbc:(\\w+)://([^/]*)/([^?]*)");

  private static final Pattern ADDRESS_FIELD =
      Pattern.compile(".*(url|user|username|client_id|brokers)(\\[\\d+])?");
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}");
  private static final Pattern PERCENT = Pattern.compile("(100(\\.0+)?|\\d{1,2}(\\.\\d{1,4})?) *%");

  private enum StandInChoice {
    AUTO,
    ALWAYS,
    NEVER
  }

  private final Field item;
  private final String name;
  private final FeedConfig feed;
  private final long maxStalenessNanos;
  private final long deadlineNanos;
  private final @Nullable Integer maxFetches;
  private final @Nullable Long fetchLifetimeNanos;
  private final boolean refresh;
  private final StandInChoice standIns;
  private final BackendRule rule;

  BackendConfig(Field item, long fleetDeadlineNanos, boolean fleetPools) {
    this.item = item;
    name = item.get("name").parse(BackendConfig::checkName);
    item.get("type").text();
    item.get("source").defer();
    feed = new FeedConfig(item.get("feed"));
    maxStalenessNanos = item.get("max_staleness").or("2s").durationNanos("2s", "24h");
    Field deadline = item.get("deadline");
    deadlineNanos = deadline.present() ? deadlineNanos(deadline) : fleetDeadlineNanos;
    maxFetches = item.get("max_fetches").ifPresent(field -> (int) field.integer(1, 1_000_000));
    fetchLifetimeNanos =
        item.get("fetch_lifetime").ifPresent(field -> field.durationNanos("1ms", "10m"));
    refresh = item.get("refresh").or("true").flag();
    standIns = item.get("stand_ins").or("auto").choice(StandInChoice.class);
    rule =
        readRule(item)
            .withDeadlineNanos(deadlineNanos)
            .withPooled(item.get("pool").or("true").flag() && fleetPools);
  }

  public String name() {
    return name;
  }

  public String type() {
    return item.get("type").text();
  }

  /** Returns the limits on its share. */
  public BackendRule rule() {
    return rule;
  }

  /**
   * Checks the {@code type}, {@code source} and {@code feed} fields, and returns what they
   * describe.
   */
  public Connector connector() {
    return feed.pair(item.get("type"), item.get("source"));
  }

  /** Returns how this backend's changes reach servers: through relays if the fleet has any. */
  public FeedRoute route(Connector connector, boolean hasRelays) {
    return feed.route(connector.feed(), hasRelays);
  }

  /** Returns when servers read its feed to stand in for the relays. */
  public StandInRule standIns(Connector connector) {
    if (standIns == StandInChoice.ALWAYS && connector.standIns() == StandInRule.NEVER) {
      throw item.get("stand_ins").error("this backend has no feed that a server may read");
    }
    return switch (standIns) {
      case AUTO -> connector.standIns();
      case ALWAYS -> StandInRule.ALWAYS;
      case NEVER -> StandInRule.NEVER;
    };
  }

  /** Returns the URL that its feed connects to, without options, or an empty text. */
  public String feedOrigin() {
    return feed.origin(item.get("source"));
  }

  /** Returns the engine's settings for it, as yet with no feed. */
  public BackendSettings settings(Source source) {
    BackendSettings settings =
        BackendSettings.of(name, source)
            .withDeadlineNanos(deadlineNanos)
            .withPooled(rule.pooled())
            .withMaxStalenessNanos(maxStalenessNanos)
            .withRefresh(refresh);
    if (maxFetches != null) {
      settings = settings.withMaxFetches(maxFetches);
    }
    return fetchLifetimeNanos == null
        ? settings
        : settings.withFetchLifetimeNanos(fetchLifetimeNanos);
  }

  /** Returns the SQL that prepares a database for it, or nothing if none is needed. */
  public String setupSql() {
    return InstalledTypes.get().setupSql(item.get("type"), item.get("source")) + feed.setupSql();
  }

  /**
   * A database, as a JDBC URL gives it.
   *
   * @param name is its kind and its name, such as {@code postgresql shop}
   * @param hosts has each host, with its port unless that is the usual one
   */
  public record Database(String name, Set<String> hosts) {}

  /** Returns the database that {@link #setupSql} is for, if a JDBC URL says. */
  public Optional<Database> setupDatabase() {
    Field url = feed.setupSql().isEmpty() ? item.get("source").get("url") : feed.databaseUrl();
    Matcher parts = JDBC_URL.matcher(url.present() ? url.parseSecret(text -> text) : "");
    if (!parts.lookingAt()) {
      return Optional.empty();
    }
    Set<String> hosts =
        Stream.of(parts.group(2).toLowerCase(Locale.ROOT).split(","))
            .map(host -> host.replaceFirst("^.*@", "").replaceFirst(":(5432|3306)$", ""))
            .collect(toSet());
    return Optional.of(
        new Database(parts.group(1).replace("mariadb", "mysql") + " " + parts.group(3), hosts));
  }

  /** Returns the addresses of the replicas that its source lists, if it is a database. */
  public List<String> replicas() {
    Field source = item.get("source");
    Field listed = source.isMapping() ? source.fields().get("replicas") : null;
    return listed == null || !listed.present()
        ? List.of()
        : listed.leaves().map(Field::text).toList();
  }

  /** Returns the secrets that {@link #connector} has found. */
  public BackendSecrets secrets() {
    return new BackendSecrets(item);
  }

  /** Returns whether both have the same type, source section and feed, but for those secrets. */
  public boolean hasSourceOf(BackendConfig other) {
    return feed.namesFeedOf(other.feed)
        && Stream.of("type", "source")
            .allMatch(field -> item.get(field).plain().equals(other.item.get(field).plain()));
  }

  /** Returns whether both have the same type, URLs and user names, in the source and the feed. */
  public boolean hasAddressesOf(BackendConfig other) {
    return type().equals(other.type()) && addresses().equals(other.addresses());
  }

  private List<String> addresses() {
    return item.leaves()
        .filter(field -> ADDRESS_FIELD.matcher(Field.fold(field.path())).matches())
        .map(field -> String.valueOf(field.plain()))
        .toList();
  }

  /** Returns whether its file was written over the one before, and not renamed into place. */
  public boolean mayBeUnfinished() {
    return item.wasWrittenInPlace();
  }

  /**
   * Returns whether the other's file may have ended part of the way through this backend's text.
   */
  public boolean continues(BackendConfig other, boolean soon) {
    return item.continues(other.item, soon);
  }

  static long deadlineNanos(Field field) {
    return field.durationNanos("1ms", Units.formatDuration(BackendSettings.MAX_DEADLINE_NANOS));
  }

  private static BackendRule readRule(Field item) {
    Field pin = item.get("pin");
    Field floor = item.get("floor");
    Field ceiling = item.get("ceiling");
    BackendRule rule = BackendRule.FREE.withStaticShare(part(item.get("static_share").or("0%")));
    if (pin.present()) {
      if (floor.present() || ceiling.present()) {
        throw pin.error("a pinned share has no floor or ceiling; remove one or the other");
      }
      return rule.pinnedAt(part(pin));
    }
    double least = part(floor.or("0%"));
    double most = part(ceiling.or("100%"));
    if (least > most) {
      throw floor.error("above the ceiling; lower it");
    }
    return rule.withLimits(least, most);
  }

  private static String checkName(String text) {
    if (!NAME.matcher(text).matches()) {
      throw new IllegalArgumentException("write up to 64 letters, digits, '.', '-' or '_'");
    }
    return text;
  }

  private static double part(Field field) {
    return field.parse(
        text -> {
          if (!PERCENT.matcher(text).matches()) {
            throw new IllegalArgumentException("write a share from 0% to 100%, such as 12.5%");
          }
          return Double.parseDouble(text.replace("%", "")) / 100;
        });
  }
}
