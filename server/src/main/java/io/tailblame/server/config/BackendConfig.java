package io.tailblame.server.config;

import io.tailblame.policy.Share;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One backend of the fleet file. A pin is a floor and a ceiling that are equal.
 *
 * @param maxFetches null for the engine's default, as is {@code fetchLifetimeNanos}
 * @param item its place in the file, whose {@code source} section only {@link #connector} reads, so
 *     that a controller needs no backend's password
 */
public record BackendConfig(
    String name,
    long deadlineNanos,
    @Nullable Integer maxFetches,
    @Nullable Long fetchLifetimeNanos,
    boolean pool,
    boolean refresh,
    List<InetSocketAddress> relays,
    int floorMillionths,
    int ceilingMillionths,
    Field item) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}");
  private static final Pattern PERCENT = Pattern.compile("\\d{1,3}(\\.\\d{1,4})? *%");

  static BackendConfig from(Field item, Field deadline, List<InetSocketAddress> fleetRelays) {
    Field pin = item.get("pin");
    Field floor = item.get("floor");
    Field ceiling = item.get("ceiling");
    if (pin.present() && (floor.present() || ceiling.present())) {
      throw pin.error("a pinned share has no floor or ceiling; remove one or the other");
    }
    int floorMillionths = millionths(pin.present() ? pin : floor.or("0%"));
    int ceilingMillionths = millionths(pin.present() ? pin : ceiling.or("100%"));
    if (floorMillionths > ceilingMillionths) {
      throw floor.error("above the ceiling; lower it");
    }
    item.get("source").defer();
    item.get("feed").ifPresent(feed -> feed.choice(FeedRoute.class));
    item.get("type").text();
    Field relays = item.get("relays");
    return new BackendConfig(
        item.get("name").parse(BackendConfig::name),
        deadlineNanos(item.get("deadline").present() ? item.get("deadline") : deadline),
        item.get("max_fetches").ifPresent(field -> (int) field.integer(1, 1_000_000)),
        item.get("fetch_lifetime").ifPresent(field -> duration(field, "1ms", "10m")),
        item.get("pool").or("true").flag(),
        item.get("refresh").or("true").flag(),
        relays.present() ? Fleet.addresses(relays) : fleetRelays,
        floorMillionths,
        ceilingMillionths,
        item);
  }

  /** Checks the {@code type} and {@code source} fields, and returns what they describe. */
  public Connector connector() {
    Map<String, SourceType> types = new TreeMap<>();
    ServiceLoader.load(SourceType.class).forEach(type -> types.put(type.name(), type));
    SourceType type = Objects.requireNonNull(types.get(item.get("type").choice(types.keySet())));
    return item.get("source").required().read(type::configure);
  }

  /** Returns how this backend's changes reach servers: through relays if there are any. */
  public FeedRoute route(Connector connector) {
    FeedRoute most = connector.feed();
    Field feed = item.get("feed");
    FeedRoute usual = most == FeedRoute.DIRECT && !relays.isEmpty() ? FeedRoute.RELAY : most;
    FeedRoute route = feed.or(usual.name()).choice(FeedRoute.class);
    if (route.compareTo(most) > 0) {
      throw feed.error(
          most == FeedRoute.NONE
              ? "the source section describes no feed; add one there, or write none"
              : "only a relay can read this kind of feed; write relay");
    }
    if (route == FeedRoute.RELAY && relays.isEmpty()) {
      throw feed.error("this feed needs a relay; list one under relays, or write feed: none");
    }
    return route;
  }

  /** Returns whether a server can keep this backend open, with its entries, across an edit. */
  public boolean opensLike(BackendConfig other) {
    return opening().equals(other.opening());
  }

  private List<Object> opening() {
    return List.of(
        deadlineNanos,
        String.valueOf(maxFetches),
        String.valueOf(fetchLifetimeNanos),
        pool,
        refresh,
        relays,
        item.get("type").plain(),
        item.get("feed").plain(),
        item.get("source").plain());
  }

  /** A value is served only if its 2 s lease outlasts the deadline, so that must be well under. */
  static long deadlineNanos(Field field) {
    return duration(field, "1ms", "1.5s");
  }

  static long duration(Field field, String min, String max) {
    long nanos = field.durationNanos();
    if (nanos < Units.durationNanos(min) || nanos > Units.durationNanos(max)) {
      throw field.error("out of range; write a duration from " + min + " to " + max);
    }
    return nanos;
  }

  private static String name(String text) {
    if (!NAME.matcher(text).matches()) {
      throw new IllegalArgumentException("write up to 64 letters, digits, '.', '-' or '_'");
    }
    return text;
  }

  private static int millionths(Field field) {
    return field.parse(
        text -> {
          int millionths =
              PERCENT.matcher(text).matches()
                  ? new BigDecimal(text.replace("%", "").strip()).movePointRight(4).intValue()
                  : Integer.MAX_VALUE;
          if (millionths > Share.WHOLE) {
            throw new IllegalArgumentException("write a share from 0% to 100%, such as 12.5%");
          }
          return millionths;
        });
  }
}
