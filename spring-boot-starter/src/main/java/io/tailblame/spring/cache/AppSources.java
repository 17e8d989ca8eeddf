package io.tailblame.spring.cache;

import static java.util.Objects.requireNonNull;

import com.zaxxer.hikari.HikariDataSource;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.BeanWrapper;
import org.springframework.beans.BeanWrapperImpl;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.jdbc.datasource.LazyConnectionDataSourceProxy;
import org.springframework.jdbc.datasource.TransactionAwareDataSourceProxy;
import org.springframework.jdbc.datasource.lookup.AbstractRoutingDataSource;
import org.springframework.transaction.TransactionManager;
import org.springframework.util.function.SingletonSupplier;

/** What the app's beans show of the databases that its transactions are in. Thread-safe. */
final class AppSources {
  /** The class of SQL states for a name that is unknown or out of reach. */
  private static final String NO_SUCH_TABLE = "42";

  final DataSource primary;
  final HikariDataSource pool;

  /** Whether the primary leads to several databases. */
  final boolean isRouted;

  /** Whether each of the app's transactions is known to be in the pool's database. */
  final boolean isOneDatabase;

  private final ListableBeanFactory beans;

  /** The names of the beans that may lead to another database. */
  private final List<String> others;

  private final SingletonSupplier<DataSource> transacted;

  AppSources(ListableBeanFactory beans) throws SQLException {
    primary = beans.getBean(DataSource.class);
    if (!primary.isWrapperFor(HikariDataSource.class)) {
      throw new IllegalStateException("a change table needs the app's DataSource to be HikariCP's");
    }
    pool = primary.unwrap(HikariDataSource.class);
    this.beans = beans;
    isRouted = routes(primary);
    others =
        Stream.of(beans.getBeanNamesForType(DataSource.class))
            .filter(name -> !leadsOnlyToPool(name))
            .toList();
    isOneDatabase =
        others.isEmpty() && beans.getBeanNamesForType(TransactionManager.class).length == 1;
    transacted = SingletonSupplier.of(() -> sourceOf(beans.getBean(TransactionManager.class)));
  }

  /** A lazy proxy may send read-only transactions to a replica, and has no getter that says so. */
  private boolean routes(DataSource source) throws SQLException {
    if (source.isWrapperFor(AbstractRoutingDataSource.class)) {
      return true;
    }
    if (!source.isWrapperFor(LazyConnectionDataSourceProxy.class)) {
      return false;
    }
    var lazy = source.unwrap(LazyConnectionDataSourceProxy.class);
    Object forReads = new DirectFieldAccessor(lazy).getPropertyValue("readOnlyDataSource");
    return (forReads != null && !forReads.equals(pool))
        || routes(requireNonNull(lazy.getTargetDataSource()));
  }

  /** Returns a bean for another database that may have one of these tables, if there is one. */
  @Nullable String otherSourceOf(Collection<String> tables) {
    return isRouted
        ? null
        : others.stream()
            .filter(name -> tables.stream().anyMatch(table -> mayHave(name, table)))
            .findFirst()
            .orElse(null);
  }

  private boolean mayHave(String source, String table) {
    try (Connection other =
        KnownSettings.take(beans.getBean(source, DataSource.class).getConnection())) {
      if (RowWriter.addressOf(other).equals(JdbcUrl.parse(pool.getJdbcUrl()).address())) {
        return false;
      }
      Jdbc.execute(
          other, "SELECT 1 FROM %s WHERE 1 = 0".formatted(WatchedIds.quoted(other, table)));
      return true;
    } catch (SQLException e) {
      return !String.valueOf(e.getSQLState()).startsWith(NO_SUCH_TABLE);
    } catch (RuntimeException unknown) {
      return true;
    }
  }

  private boolean leadsOnlyToPool(String name) {
    try {
      DataSource source = beans.getBean(name, DataSource.class);
      return !routes(source) && pool.equals(source.unwrap(HikariDataSource.class));
    } catch (SQLException | RuntimeException unknown) {
      return false;
    }
  }

  private DataSource sourceOf(TransactionManager manager) {
    BeanWrapper settings = new BeanWrapperImpl(manager);
    DataSource source =
        settings.isReadableProperty("dataSource")
                && settings.getPropertyValue("dataSource") instanceof DataSource own
            ? own
            : primary;
    return source instanceof TransactionAwareDataSourceProxy proxy
        ? requireNonNull(proxy.getTargetDataSource())
        : source;
  }

  /** Returns what Spring binds a transaction's connection to, if there is one database. */
  DataSource transacted() {
    return transacted.obtain();
  }
}
