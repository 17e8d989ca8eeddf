package io.tailblame.spring.cache;

import static java.util.stream.Collectors.joining;

import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.sql.ChangeTable;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** One change table for the evictions, and one, with triggers, for each cache that has a watch. */
final class TriggerFeeds implements AppFeeds {
  private final String name;
  private final Function<String, ChangeTable> tables;
  private final UnaryOperator<String> guarded;
  private final ChangeTable evictions;
  private final List<OpenFeed> opened = new CopyOnWriteArrayList<>();

  /**
   * Takes the name of the evictions' table.
   *
   * @param tables gives the change table of a name, with the app's login
   * @param guarded makes a plain insert fit for {@link #insert}
   */
  TriggerFeeds(String name, Function<String, ChangeTable> tables, UnaryOperator<String> guarded) {
    this.name = name;
    this.tables = tables;
    this.guarded = guarded;
    evictions = tables.apply(name);
  }

  String nameOf(Watch watch) {
    return "%s_%08x".formatted(name, watch.cache().hashCode());
  }

  private ChangeTable tableOf(Watch watch) {
    ChangeTable table = tables.apply(nameOf(watch));
    watch.keys().forEach(table::watch);
    return table;
  }

  @Override
  public void install() throws SQLException {
    evictions.install();
  }

  void install(Watch watch) throws SQLException {
    tableOf(watch).install();
  }

  @Override
  public String sql(List<Watch> watches) {
    return "-- Afterwards, GRANT INSERT on the first change table to the app's user.\n"
        + evictions.sql()
        + watches.stream().map(watch -> tableOf(watch).sql()).collect(joining());
  }

  @Override
  public OpenFeed followEvictions() {
    return open(evictions);
  }

  @Override
  public OpenFeed follow(Watch watch) throws SQLException {
    install(watch);
    return followAsItIs(watch);
  }

  /** Makes no trigger. The feed stops while any is missing. */
  OpenFeed followAsItIs(Watch watch) {
    return open(tableOf(watch));
  }

  private OpenFeed open(ChangeTable table) {
    OpenFeed feed = table.openFeed();
    opened.add(feed);
    return feed;
  }

  @Override
  public void insert(Connection connection, List<String> rows) throws SQLException {
    String one = evictions.insertSql();
    String all = one + one.replaceFirst(".* VALUES", ",").repeat(rows.size() - 1);
    try (PreparedStatement insert = connection.prepareStatement(guarded.apply(all))) {
      for (int i = 0; i < rows.size(); i++) {
        insert.setString(i + 1, rows.get(i));
      }
      insert.execute();
    }
  }

  @Override
  public void close() {
    opened.forEach(OpenFeed::close);
  }
}
