package io.tailblame.sources.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.sources.support.sql.DatabaseIdentity;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class WatchedDatabaseTest {
  @AutoClose private final ScratchPostgres database = new ScratchPostgres();

  @AutoClose("shutdownNow")
  private final ExecutorService threads = Executors.newCachedThreadPool();

  @Test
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

  @Test
  void feedsThatShareALoginSeeOnlyTheirOwnTablesRestores() throws Exception {
    database.sql("CREATE TABLE a (id int); CREATE TABLE b (id int); CREATE VIEW v AS TABLE b");
    WatchedDatabase missing = watch("typo");
    List<WatchedDatabase> feeds =
        List.of(watch("a"), watch("b"), watch("public.b"), watch("a", "b"), watch("v"), watch());

    for (String restore :
        List.of("TRUNCATE b", "CREATE INDEX ON b (id)", "CREATE TABLE c () INHERITS (b)")) {
      List<DatabaseIdentity> before = identitiesNow(feeds);
      database.sql(restore);
      List<DatabaseIdentity> after = identitiesNow(feeds);

      assertThat(after.get(0)).as(restore).isEqualTo(before.get(0));
      assertThat(after.subList(1, feeds.size())).as(restore).doesNotContainAnyElementsOf(before);
      assertThatThrownBy(missing::look).hasMessageContaining("no table typo");
    }
  }

  private WatchedDatabase watch(String... tables) {
    return new WatchedDatabase(database.url(), ScratchPostgres.USER, null, List.of(tables));
  }

  private static List<DatabaseIdentity> identitiesNow(List<WatchedDatabase> feeds)
      throws Exception {
    Thread.sleep(200); // No earlier look is then used again.
    List<DatabaseIdentity> identities = new ArrayList<>();
    for (WatchedDatabase feed : feeds) {
      identities.add(feed.look().identity());
    }
    return identities;
  }
}
