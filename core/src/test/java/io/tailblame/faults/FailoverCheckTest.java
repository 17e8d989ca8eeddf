package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.source.Batch;
import io.tailblame.source.Source;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A page's values must be fresh at its deadline, and so must the check that they are a primary's.
 */
class FailoverCheckTest implements Source {
  private static final String KEY = "17";

  private final Cell cell = new Cell(1);
  private final Origin origin = cell.addOrigin("stock");
  private final List<Long> checkAgesMillis = new ArrayList<>();
  private long checkedNanos;

  @Override
  public void fetch(Batch batch) {
    checkAgesMillis.add(batch.checkAgeNanos() / MS);
    batch.answer(0, origin.value(KEY));
  }

  @Override
  public long checkedNanos() {
    return checkedNanos;
  }

  @ParameterizedTest
  @CsvSource({"500, 1490, 1", "1500, 490, 2"})
  void aLongDeadlineNeedsANewerCheckForItsFetchesAndItsHits(
      long deadlineMillis, long checkAgeMillis, int fetches) {
    Server server =
        cell.start(
            "a",
            settings ->
                settings.withSource(this).withFeed(null).withDeadlineNanos(deadlineMillis * MS));
    cell.time.pass(5 * SECOND);
    checkedNanos = server.host.nanos() - SECOND;

    server.read(origin, KEY);
    server.read(origin, KEY);

    assertThat(checkAgesMillis).hasSize(fetches).containsOnly(checkAgeMillis);
  }
}
