package io.tailblame.sources.postgres;

import io.tailblame.sources.testkit.ScratchPostgres;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs a class's tests, one at a time, on a server of each version that is installed. */
@ParameterizedClass
@MethodSource("servers")
abstract class EachVersion {
  @SuppressWarnings("NullAway.Init")
  @Parameter
  ScratchPostgres db;

  static Stream<Named<ScratchPostgres>> servers() {
    return ScratchPostgres.installations().stream()
        .map(initdb -> Named.of(initdb.toString(), new ScratchPostgres(initdb)));
  }

  int version() {
    return Integer.parseInt(db.sql("SHOW server_version_num")) / 10_000;
  }
}
