package io.tailblame.spring.cache;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.jdbc.AutoSave;
import org.springframework.util.ClassUtils;

/**
 * Puts aside those of a driver's options that change what a statement does, while tailblame uses a
 * connection that has the app's options. All of tailblame's SQL on such a connection passes here.
 * It belongs to one thread.
 */
final class KnownSettings implements InvocationHandler {
  private static final ClassLoader LOADER = KnownSettings.class.getClassLoader();
  private static final boolean HAS_POSTGRES =
      ClassUtils.isPresent("org.postgresql.PGConnection", LOADER);

  private final Connection apps;
  private final boolean ownsIt;
  private final Runnable restore;

  private KnownSettings(Connection apps, boolean ownsIt) throws SQLException {
    this.apps = apps;
    this.ownsIt = ownsIt;
    restore = HAS_POSTGRES ? Postgres.stopSavepoints(apps) : () -> {};
  }

  /** Returns a view of a connection. Closing the view gives the app its settings back. */
  static Connection borrow(Connection apps) throws SQLException {
    return new KnownSettings(apps, /* ownsIt= */ false).view();
  }

  /** Does the same for a connection that is closed with its view. */
  static Connection take(Connection apps) throws SQLException {
    try {
      return new KnownSettings(apps, /* ownsIt= */ true).view();
    } catch (SQLException e) {
      apps.close();
      throw e;
    }
  }

  private Connection view() {
    return (Connection) Proxy.newProxyInstance(LOADER, new Class<?>[] {Connection.class}, this);
  }

  @Override
  public @Nullable Object invoke(Object view, Method method, Object @Nullable [] arguments)
      throws Throwable {
    if (method.getName().equals("close")) {
      restore.run();
      if (!ownsIt) {
        return null;
      }
    }
    try {
      Object result = method.invoke(apps, arguments);
      if (result instanceof Statement statement) {
        statement.setFetchSize(0); // MySQL's driver can wait for ever for a cursor.
        statement.setMaxRows(0);
      }
      return result;
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }

  /** An app may lack this driver. */
  private static final class Postgres {
    /** The driver's own savepoint around each statement would end any that the statement makes. */
    static Runnable stopSavepoints(Connection apps) throws SQLException {
      if (!apps.isWrapperFor(PGConnection.class)) {
        return () -> {};
      }
      PGConnection driver = apps.unwrap(PGConnection.class);
      AutoSave before = driver.getAutosave();
      driver.setAutosave(AutoSave.NEVER);
      return () -> driver.setAutosave(before);
    }
  }
}
