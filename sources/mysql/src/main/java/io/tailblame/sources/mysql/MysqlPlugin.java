package io.tailblame.sources.mysql;

import io.tailblame.plugin.Setting;
import io.tailblame.sources.support.sql.SqlSourcePlugin;

/** {@code type: mysql}, which serves MariaDB too. */
public final class MysqlPlugin extends SqlSourcePlugin<MysqlBackend> {
  static final String EXAMPLE_URL = "jdbc:mysql://host/database";

  public MysqlPlugin() {
    super(EXAMPLE_URL);
  }

  @Override
  public String name() {
    return "mysql";
  }

  @Override
  protected MysqlBackend readOwnFields(Setting source) {
    MysqlBackend backend = source.get("url").parseSecret(MysqlBackend::at, EXAMPLE_URL);
    if (source.get("query").present()) {
      throw source
          .get("query")
          .error("MySQL takes no query; give a table or view, its key and its columns");
    }
    readTable(source, backend);
    return backend;
  }
}
