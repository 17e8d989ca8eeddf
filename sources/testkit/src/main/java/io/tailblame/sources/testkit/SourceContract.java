package io.tailblame.sources.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.source.Source;
import org.junit.jupiter.api.Test;

/** What every {@link Source} must do. Implement this in a JUnit test class. */
public interface SourceContract extends WritableBackend {
  /** Returns the source under test, which the test class opens and closes. */
  Source source();

  /** Returns a source with the same settings, as another server would open it. */
  Source sameSource();

  /** Returns a source of the same type, with settings that give other values. */
  Source otherSource();

  @Test
  default void eachKeyOfABatchGetsItsOwnValueOrNotFound() {
    write("1", "one");
    write("3", "drei, три");

    assertThat(Outcomes.of("3", "2", "1").from(source()))
        .containsExactly("drei, три", Outcomes.NOT_FOUND, "one");
  }

  @Test
  default void anEmptyValueAndOneOfAMegabyteComeWhole() {
    String large = "0123456789".repeat(100_000);
    write("1", "");
    write("2", large);

    assertThat(Outcomes.of("1", "2").from(source())).containsExactly("", large);
  }

  @Test
  default void aFetchThatAllowsNoAgeSeesEveryAcknowledgedWrite() {
    for (int version = 0; version < 20; version++) {
      write("1", "v" + version);
      assertThat(Outcomes.of("1").from(source())).containsExactly("v" + version);
    }
    delete("1");
    assertThat(Outcomes.of("1").from(source())).containsExactly(Outcomes.NOT_FOUND);
  }

  @Test
  default void aBackendThatIsDownGivesAFailureAndNeverNotFound() {
    write("1", "one");
    assertThat(Outcomes.of("1").from(source())).containsExactly("one");

    stop();

    assertThat(Outcomes.of("1", "2").from(source()))
        .allMatch(outcome -> outcome.matches("(?s)(failed|lost): .+"));
  }

  @Test
  default void itsDatasetIsTheSameOnlyForSettingsThatGiveTheSameValues() {
    assertThat(source().dataset())
        .isNotBlank()
        .isEqualTo(sameSource().dataset())
        .isNotEqualTo(otherSource().dataset());
  }
}
