package io.tailblame.sources.postgres;

import io.tailblame.sources.testkit.ScratchPostgres;
import io.tailblame.sources.testkit.WritableBackend;
import org.junit.jupiter.api.AutoClose;

/** Writes for the contract tests to the table {@code p}, which a subclass makes. */
abstract class WritableTable implements WritableBackend {
  @AutoClose final ScratchPostgres db = new ScratchPostgres();

  @Override
  public void write(String key, String value) {
    db.sql(
        "INSERT INTO p VALUES (%s, '%s') ON CONFLICT (id) DO UPDATE SET v = excluded.v"
            .formatted(key, value));
  }

  @Override
  public void delete(String key) {
    db.sql("DELETE FROM p WHERE id = " + key);
  }

  @Override
  public void stop() {
    db.kill();
  }
}
