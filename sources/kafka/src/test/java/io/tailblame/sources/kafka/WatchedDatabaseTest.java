package io.tailblame.sources.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.testkit.ScratchPostgres;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class WatchedDatabaseTest {
  @AutoClose private final ScratchPostgres database = new ScratchPostgres();

  @AutoClose("shutdownNow")
  private final ExecutorService threads = Executors.newCachedThreadPool();

  @Test
  @ExpectedToFail(
      value = "only feeds with the same tables share a login",
      withExceptions = AssertionError.class)
  void feedsOnDifferentTablesShareTheirLogins() throws Exception {
    List<Callable<WatchedDatabase.Look>> feeds = new ArrayList<>();
    for (int number = 0; number < 20; number++) {
      String table = "t" + number;
      database.sql("CREATE TABLE " + table + " ()");
      feeds.add(
          new WatchedDatabase(database.url(), ScratchPostgres.USER, null, List.of(table))::look);
    }
    TreeSet<Long> loginNanos = new TreeSet<>();
    for (var look : threads.invokeAll(feeds)) {
      loginNanos.add(look.get().beganNanos());
    }

    long rounds = 1 + (loginNanos.last() - loginNanos.first()) / MILLISECONDS.toNanos(150);
    assertThat((long) loginNanos.size()).as("logins").isLessThanOrEqualTo(rounds);
  }
}
