package io.tailblame.sources.support.sql;

import io.tailblame.plugin.ConfiguredFeed;
import io.tailblame.plugin.ConfiguredSource;
import io.tailblame.plugin.Setting;
import io.tailblame.plugin.SourcePlugin;
import io.tailblame.source.Batch;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.ForwardingSource;
import io.tailblame.source.NonBlocking;
import io.tailblame.sources.support.OpenSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the fields that the {@code source} sections of all SQL databases have.
 *
 * @param <B> the database's kind of backend
 */
public abstract class SqlSourcePlugin<B extends SqlBackend> implements SourcePlugin {
  private static final String CHANGE_TABLE = "change_table";

  private final String exampleUrl;

  protected SqlSourcePlugin(String exampleUrl) {
    this.exampleUrl = exampleUrl;
  }

  /** Reads the URL, what to fetch, and the database's own fields. */
  protected abstract B readOwnFields(Setting source);

  /** Returns the feed of a section that names no change table, if it has one. */
  protected @Nullable ConfiguredFeed otherFeed(B backend, Setting source) {
    return null;
  }

  /** Returns the SQL that sets up that feed, if any. */
  protected String otherFeedSql(Setting source) {
    return "";
  }

  /** Returns whether that feed would serve any source, and so is paired with this one. */
  protected boolean pairsOtherFeed() {
    return false;
  }

  /** Returns the section's {@code watch}, whose own table is watched without being listed. */
  protected static Setting watchBesideOwnTable(Setting source) {
    Setting own = source.get("watch").entries().get(source.get("table").text());
    if (own != null && !own.text().equals(ChangeTable.EVERY_KEY)) {
      throw own.error("the source's own table is watched by its key already; remove this");
    }
    return source.get("watch");
  }

  protected static boolean hasChangeTable(Setting source) {
    return source.get(CHANGE_TABLE).present();
  }

  protected static void readTable(Setting source, SqlBackend backend) {
    Setting table = source.get("table");
    String name = table.text();
    String key = source.get("key").text();
    Setting column = source.get("column");
    List<String> columns = source.get("columns").list().stream().map(Setting::text).toList();
    if (column.present() != columns.isEmpty()) {
      throw table.error("give either columns, for a JSON object, or column, for that value alone");
    }
    List<String> chosen = column.present() ? List.of(column.text()) : columns;
    table.parse(unused -> backend.table(new TableColumns(name, key, chosen, !column.present())));
  }

  @Override
  public final ConfiguredSource configure(Setting source) {
    B backend = read(source);
    source.find("password").ifPresent(password -> backend.password(password.secret()));
    boolean hasTable = hasChangeTable(source);
    ConfiguredFeed feed =
        hasTable
            ? ChangeTablePlugin.feedOf(changeTable(backend, source))
            : otherFeed(backend, source);
    if (feed == null || !(hasTable || pairsOtherFeed())) {
      return new ConfiguredSource(context -> context.own(backend.openSource()), feed);
    }
    return new ConfiguredSource(
        context -> new WithOwnFeed(context.own(backend.openSource()), feed), feed);
  }

  /** The feed sees its database's failovers, so a server that cannot log in keeps its hits. */
  private static final class WithOwnFeed extends ForwardingSource implements NonBlocking {
    private final OpenSource source;
    private final String feedDataset;

    WithOwnFeed(OpenSource source, ConfiguredFeed feed) {
      super(source.pairedWith(feed.dataset()));
      this.source = source;
      this.feedDataset = feed.dataset();
    }

    @Override
    public ChangeFeed follow(ChangeFeed feed) {
      return feed.of(feedDataset);
    }

    /** A pair hides the feed's positions, but a source can read those of its own feed. */
    @Override
    public void fetch(Batch batch) {
      source.fetch(batch);
    }

    @Override
    public long uncheckedSinceNanos() {
      return Long.MAX_VALUE;
    }
  }

  @Override
  public final String setupSql(Setting source) {
    boolean hasReplicas = !source.get("replicas").list().isEmpty();
    if (!hasReplicas && !hasChangeTable(source)) {
      return otherFeedSql(source);
    }
    var unused = source.get("password"); // Whoever makes the tables need not have it.
    B backend = read(source);
    backend.user(source.get("user").text());
    return (hasChangeTable(source) ? changeTable(backend, source).sql() : otherFeedSql(source))
        + (hasReplicas ? backend.replicaSql() : "");
  }

  /** Reads all but the password and the feed. */
  protected final B read(Setting source) {
    B backend = readOwnFields(source);
    source.find("user").ifPresent(user -> backend.user(user.text()));
    source
        .find("connections")
        .ifPresent(count -> backend.connections((int) count.integer(1, 1024)));
    source.get("replicas").list().forEach(url -> url.parseSecret(backend::replica, exampleUrl));
    return backend;
  }

  private static ChangeTable changeTable(SqlBackend backend, Setting source) {
    ChangeTable changes = source.get(CHANGE_TABLE).parse(backend::changeTable);
    return ChangeTablePlugin.watching(changes, watchBesideOwnTable(source));
  }
}
