package io.tailblame.sources.postgres;

import io.tailblame.sources.support.sql.ChangeTablePlugin;

/** A {@code feed} of {@code type: postgres-change-table}. */
public final class PostgresChangeTablePlugin extends ChangeTablePlugin {
  public PostgresChangeTablePlugin() {
    super(PostgresPlugin.EXAMPLE_URL, ChangeSchema::checkName, PostgresChangeTable::at);
  }

  @Override
  public String name() {
    return "postgres-change-table";
  }
}
