package io.tailblame.spring.cache;

import com.zaxxer.hikari.HikariDataSource;
import io.tailblame.sources.support.sql.ChangeTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import java.util.function.Supplier;
import org.springframework.util.StringUtils;

/** The user of the app's pool, and the password that the pool has at each login. */
record AppLogin(String user, Supplier<String> password) {
  static AppLogin of(HikariDataSource pool, Connection connection) throws SQLException {
    // The user may be in the URL. MySQL's own driver adds the host to the name.
    return new AppLogin(
        StringUtils.hasText(pool.getUsername())
            ? pool.getUsername()
            : connection.getMetaData().getUserName().replaceFirst("@[^@]*$", ""),
        () ->
            Objects.toString(
                pool.getPassword(), pool.getDataSourceProperties().getProperty("password", "")));
  }

  ChangeTable into(ChangeTable table) {
    return table.user(user).password(password);
  }
}
