package io.tailblame.server.config;

import static java.util.Objects.requireNonNull;

import io.tailblame.plugin.ConfiguredFeed;
import io.tailblame.plugin.ConfiguredSource;
import io.tailblame.plugin.FeedPlugin;
import io.tailblame.plugin.SourcePlugin;
import java.util.Map;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The types of source and feed that are on the class path. Immutable. */
final class InstalledTypes {
  private static @Nullable InstalledTypes found;

  private final Map<String, SourcePlugin> sources = load(SourcePlugin.class, SourcePlugin::name);
  private final Map<String, SourceType> linked = load(SourceType.class, SourceType::name);
  private final Map<String, FeedPlugin> feeds = load(FeedPlugin.class, FeedPlugin::name);

  private InstalledTypes() {}

  /** They are found once, since that opens the jars by their paths, which an upgrade may remove. */
  static synchronized InstalledTypes get() {
    if (found == null) {
      found = new InstalledTypes();
    }
    return found;
  }

  private static <T> Map<String, T> load(Class<T> service, Function<T, String> nameOf) {
    Map<String, T> byName = new TreeMap<>();
    try {
      for (T type : ServiceLoader.load(service, InstalledTypes.class.getClassLoader())) {
        T other = byName.put(nameOf.apply(type), type);
        if (other != null) {
          throw new ConfigException(
              "both %s and %s add the type '%s'; remove the jar of one"
                  .formatted(
                      other.getClass().getName(), type.getClass().getName(), nameOf.apply(type)));
        }
      }
    } catch (ServiceConfigurationError | LinkageError e) {
      throw new ConfigException(
          "a plugin cannot be loaded: %s; add the jars that it needs, or remove it"
              .formatted(e.getCause() == null ? e : e + ", from " + e.getCause()));
    }
    return byName;
  }

  private String sourceType(Field type) {
    Set<String> names = new TreeSet<>(sources.keySet());
    names.addAll(linked.keySet());
    Set<String> suggested = new TreeSet<>(sources.keySet());
    linked.values().stream()
        .filter(SourceType::suggested)
        .map(SourceType::name)
        .forEach(suggested::add);
    return type.choice(names, suggested);
  }

  /** Checks a {@code source} section. */
  Connector source(Field type, Field section) {
    String chosen = sourceType(type);
    SourceType onLinks = linked.get(chosen);
    if (onLinks != null) {
      return section.required().read(onLinks::configure);
    }
    ConfiguredSource source =
        section.required().read(requireNonNull(sources.get(chosen))::configure);
    return new PluggedConnector(source.opener()::apply, source.ownFeed());
  }

  /** Checks a {@code feed} section. */
  ConfiguredFeed feed(Field section, Field type, Field source) {
    FeedPlugin plugin = feedType(section);
    return section.read(feed -> plugin.configure(feed, sourceType(type), source));
  }

  /** Returns the SQL that a {@code feed} section needs. If it needs any, the section is checked. */
  String setupSql(Field section) {
    return checked(section, feedType(section).setupSql(section));
  }

  /** Does the same for a {@code source} section. */
  String setupSql(Field type, Field section) {
    SourcePlugin plugin = sources.get(sourceType(type));
    return plugin == null ? "" : checked(section, plugin.setupSql(section));
  }

  private static String checked(Field section, String sql) {
    return sql.isEmpty() ? sql : section.read(checked -> sql);
  }

  private FeedPlugin feedType(Field section) {
    return requireNonNull(feeds.get(section.get("type").choice(feeds.keySet())));
  }
}
