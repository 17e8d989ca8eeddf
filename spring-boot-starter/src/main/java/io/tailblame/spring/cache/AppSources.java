package io.tailblame.spring.cache;

import static java.util.Objects.requireNonNull;

import com.zaxxer.hikari.HikariDataSource;
import java.sql.SQLException;
import javax.sql.DataSource;
import org.springframework.beans.BeanWrapper;
import org.springframework.beans.BeanWrapperImpl;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.jdbc.datasource.TransactionAwareDataSourceProxy;
import org.springframework.jdbc.datasource.lookup.AbstractRoutingDataSource;
import org.springframework.transaction.TransactionManager;
import org.springframework.util.function.SingletonSupplier;

/** What the app's beans show of the databases that its transactions are in. Thread-safe. */
final class AppSources {
  final DataSource primary;
  final HikariDataSource pool;

  /** Whether the primary leads to several databases. */
  final boolean isRouted;

  /** Whether each of the app's transactions is known to be in the pool's database. */
  final boolean isOneDatabase;

  private final SingletonSupplier<DataSource> transacted;

  AppSources(ListableBeanFactory beans) throws SQLException {
    primary = beans.getBean(DataSource.class);
    if (!primary.isWrapperFor(HikariDataSource.class)) {
      throw new IllegalStateException("a change table needs the app's DataSource to be HikariCP's");
    }
    pool = primary.unwrap(HikariDataSource.class);
    isRouted = primary.isWrapperFor(AbstractRoutingDataSource.class);
    boolean one = beans.getBeanNamesForType(TransactionManager.class).length == 1;
    for (String source : beans.getBeanNamesForType(DataSource.class)) {
      one = one && leadsOnlyToPool(beans, source);
    }
    isOneDatabase = one;
    transacted = SingletonSupplier.of(() -> sourceOf(beans.getBean(TransactionManager.class)));
  }

  private boolean leadsOnlyToPool(ListableBeanFactory beans, String name) {
    try {
      DataSource source = beans.getBean(name, DataSource.class);
      return !source.isWrapperFor(AbstractRoutingDataSource.class)
          && pool.equals(source.unwrap(HikariDataSource.class));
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
