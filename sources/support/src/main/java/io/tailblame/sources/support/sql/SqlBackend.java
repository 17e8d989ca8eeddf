package io.tailblame.sources.support.sql;

import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.Secret;
import java.util.function.Supplier;

/** Rows of a SQL database, as a backend. For one thread at a time. */
public interface SqlBackend {
  SqlBackend user(String user);

  SqlBackend password(String password);

  /** Sets a password or token that is asked for at each login, such as {@link Secret#inFile}. */
  SqlBackend password(Supplier<String> password);

  /** Sets the table to read, and its columns. */
  SqlBackend table(TableColumns table);

  /** Sets the most connections that fetch from one server. The default is 4. */
  SqlBackend connections(int connections);

  /**
   * Adds a read replica, which has the same user and password. It serves the misses for which it
   * proves to be fresh enough. The primary needs {@link #replicaSql}.
   */
  SqlBackend replica(String url);

  /** Returns the script that makes the table by which replicas prove how fresh they are. */
  String replicaSql();

  /** Returns a change table of this name that watches the {@link #table}, with the same login. */
  ChangeTable changeTable(String name);

  /** Returns every setting that decides the values. */
  String dataset();

  /** Returns a source, which at once tries its first connection in the background. */
  OpenSource openSource();
}
