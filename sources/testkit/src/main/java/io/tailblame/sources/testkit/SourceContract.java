package io.tailblame.sources.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.source.Source;
import org.junit.jupiter.api.Test;

/** What every {@link Source} must do. Implement this in a JUnit test class. */
public interface SourceContract extends WritableBackend {
  /** Opens the source under test, as each server would. It is closed if it is closeable. */
  Source openSource();

  /** Opens a source of the same type, with settings that give other values. */
  Source openOtherSource();

  private static AutoCloseable closing(Source source) {
    return source instanceof AutoCloseable closeable ? closeable : () -> {};
  }

  private static String datasetOf(Source source) throws Exception {
    try (var open = closing(source)) {
      return source.dataset();
    }
  }

  @Test
  default void eachKeyOfABatchGetsItsOwnValueOrNotFound() throws Exception {
    Source source = openSource();
    try (var open = closing(source)) {
      write("1", "one");
      write("3", "drei, три");

      assertThat(Outcomes.of("3", "2", "1").from(source))
          .containsExactly("drei, три", absence(), "one");
    }
  }

  @Test
  default void anEmptyValueAndOneOfAMegabyteComeWhole() throws Exception {
    Source source = openSource();
    try (var open = closing(source)) {
      String large = "0123456789".repeat(100_000);
      write("1", "");
      write("2", large);

      assertThat(Outcomes.of("1", "2").from(source)).containsExactly("", large);
    }
  }

  @Test
  default void aFetchThatAllowsNoAgeSeesEveryAcknowledgedWrite() throws Exception {
    Source source = openSource();
    try (var open = closing(source)) {
      for (int version = 0; version < 20; version++) {
        write("1", "v" + version);
        assertThat(Outcomes.of("1").from(source)).containsExactly("v" + version);
      }
      delete("1");
      assertThat(Outcomes.of("1").from(source)).containsExactly(absence());
    }
  }

  /** Returns the outcome of a key that does not exist. A source for services doubts it. */
  default String absence() {
    return Outcomes.NOT_FOUND;
  }

  @Test
  default void aBackendThatIsDownGivesAFailureAndNeverNotFound() throws Exception {
    Source source = openSource();
    try (var open = closing(source)) {
      write("1", "one");
      assertThat(Outcomes.of("1").from(source)).containsExactly("one");

      stop();

      assertThat(Outcomes.of("1", "2").from(source))
          .allMatch(outcome -> outcome.matches("(?s)(failed|lost): .+"));
    }
  }

  @Test
  default void itsDatasetIsTheSameOnlyForSettingsThatGiveTheSameValues() throws Exception {
    assertThat(datasetOf(openSource()))
        .isNotBlank()
        .isEqualTo(datasetOf(openSource()))
        .isNotEqualTo(datasetOf(openOtherSource()));
  }
}
