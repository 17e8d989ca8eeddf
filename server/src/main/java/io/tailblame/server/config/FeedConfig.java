package io.tailblame.server.config;

import static java.util.Objects.requireNonNullElse;

import io.tailblame.plugin.ConfiguredFeed;
import io.tailblame.source.ChangeFeed;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A backend's {@code feed} field. It is the route of the source's own feed, the word {@code
 * immutable}, or a section that describes a separate feed. A section's other fields are read only
 * by {@link #pair}.
 */
final class FeedConfig {
  private static final String IMMUTABLE = "immutable";
  private static final List<String> WORDS = List.of("none", "relay", "direct", IMMUTABLE);

  private final Field field;
  private final Field route;
  private final boolean immutable;

  FeedConfig(Field field) {
    this.field = field;
    if (field.isMapping()) {
      field.defer().get("type").text();
      route = field.get("route");
      route.ifPresent(given -> given.choice(FeedRoute.class));
      immutable = false;
    } else {
      route = field;
      immutable = field.present() && field.choice(WORDS).equals(IMMUTABLE);
    }
  }

  /** Returns the source with the feed that this field gives it. */
  Connector pair(Field type, Field section) {
    Connector source = InstalledTypes.get().source(type, section);
    if (immutable) {
      return new PluggedConnector(
          source::openSource,
          new ConfiguredFeed(
              IMMUTABLE, /* needsRelay= */ false, context -> ChangeFeed.immutable()));
    }
    if (!field.isMapping()) {
      return source;
    }
    ConfiguredFeed feed = InstalledTypes.get().feed(field, type, section);
    return new PluggedConnector(
        wiring -> source.openSource(wiring).pairedWith(feed.dataset()), feed);
  }

  String setupSql() {
    return field.isMapping() ? InstalledTypes.get().setupSql(field) : "";
  }

  /** Returns the field that names the database for {@link #setupSql}, which must give some. */
  Field databaseUrl() {
    Field database = field.get("database");
    return (database.isMapping() ? database : field).get("url");
  }

  /** See {@link BackendConfig#feedOrigin}. */
  String origin(Field source) {
    Object section = field.isMapping() ? field.plain() : source.plain();
    Object url = valueIn(requireNonNullElse(valueIn(section, "database"), section), "url");
    return url instanceof String text ? text.replaceFirst("\\?.*", "") : "";
  }

  private static @Nullable Object valueIn(Object section, String name) {
    return section instanceof Map<?, ?> fields ? fields.get(name) : null;
  }

  /** See {@link BackendConfig#route}. */
  FeedRoute route(FeedRoute most, boolean hasRelays) {
    if (immutable) {
      return FeedRoute.DIRECT;
    }
    FeedRoute usual = most == FeedRoute.DIRECT && hasRelays ? FeedRoute.RELAY : most;
    FeedRoute chosen = route.or(usual.name()).choice(FeedRoute.class);
    if (chosen.compareTo(most) > 0) {
      throw route.error(
          most == FeedRoute.NONE
              ? "the source section describes no feed; add one there, or write none"
              : "only a relay can read this kind of feed; write relay");
    }
    if (chosen == FeedRoute.RELAY && !hasRelays) {
      throw route.error("this feed needs a relay; list one under relays, or write feed: none");
    }
    return chosen;
  }

  /** Returns whether both name the same feed, whatever the route of a source's own. */
  boolean namesFeedOf(FeedConfig other) {
    return (field.isMapping() || other.field.isMapping())
        ? field.plain().equals(other.field.plain())
        : immutable == other.immutable;
  }
}
