package io.tailblame.spring.cache;

import com.zaxxer.hikari.HikariDataSource;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.StringJoiner;
import org.springframework.util.StringUtils;

/** A JDBC URL, and its options as they are written there. Those may hold secrets. */
record JdbcUrl(String address, Map<String, String> options) {
  /** The drivers that only trace or log another's calls. */
  private static final String WRAPPERS = "^jdbc:((otel|tracing|p6spy|log4jdbc):)+";

  static JdbcUrl parse(String url) {
    String[] parts = url.split("\\?", 2);
    Map<String, String> options = new LinkedHashMap<>();
    if (parts.length > 1) {
      for (String option : StringUtils.tokenizeToStringArray(parts[1], "&")) {
        String[] pair = option.split("=", 2);
        options.put(pair[0], pair.length > 1 ? pair[1] : "");
      }
    }
    return new JdbcUrl(parts[0].replaceFirst(WRAPPERS, "jdbc:"), options);
  }

  /** Returns the options that a pool gives its driver beside the URL, but for the credentials. */
  static Map<String, String> optionsOf(HikariDataSource pool) {
    Map<String, String> options = new LinkedHashMap<>();
    pool.getDataSourceProperties()
        .forEach((name, value) -> options.put(name.toString(), value.toString()));
    return withoutLogin(options);
  }

  JdbcUrl with(String name, String value) {
    Map<String, String> more = new LinkedHashMap<>(options);
    more.put(name, value);
    return new JdbcUrl(address, more);
  }

  JdbcUrl withoutLogin() {
    return new JdbcUrl(address, withoutLogin(options));
  }

  private static Map<String, String> withoutLogin(Map<String, String> options) {
    Map<String, String> rest = new LinkedHashMap<>(options);
    rest.remove("user");
    rest.remove("password");
    return rest;
  }

  String text() {
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    options.forEach((name, value) -> query.add(name + '=' + value));
    return address + query;
  }
}
