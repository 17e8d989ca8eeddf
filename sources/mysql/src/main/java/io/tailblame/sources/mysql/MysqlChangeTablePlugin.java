package io.tailblame.sources.mysql;

import io.tailblame.sources.support.sql.ChangeTable;
import io.tailblame.sources.support.sql.ChangeTablePlugin;

/** A {@code feed} of {@code type: mysql-change-table}, which serves MariaDB too. */
public final class MysqlChangeTablePlugin extends ChangeTablePlugin {
  public MysqlChangeTablePlugin() {
    super(MysqlPlugin.EXAMPLE_URL, ChangeTable::checkName, MysqlChangeTable::at);
  }

  @Override
  public String name() {
    return "mysql-change-table";
  }
}
