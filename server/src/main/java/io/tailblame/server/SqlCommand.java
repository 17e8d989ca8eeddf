package io.tailblame.server;

import static java.util.stream.Collectors.joining;

import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.Fleet;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "sql",
    mixinStandardHelpOptions = true,
    description =
        "Prints the SQL that makes the backends' change tables, and what their replicas need.")
final class SqlCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "FILE", description = "The fleet file.")
  private Path file = Path.of("");

  @Parameters(index = "1", arity = "0..1", paramLabel = "BACKEND", description = "Default: all.")
  private @Nullable String only;

  @Spec private CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() {
    String sql =
        Fleet.read(file).backends().values().stream()
            .filter(backend -> only == null || backend.name().equals(only))
            .filter(backend -> !backend.setupSql().isEmpty())
            .map(backend -> "-- For the backend " + backend.name() + ".\n" + backend.setupSql())
            .collect(joining("\n"));
    if (sql.isEmpty()) {
      throw new ConfigException(
          "%s has no backend%s whose feed is a change table, or that has replicas; see docs/change-table.md"
              .formatted(file, only == null ? "" : " named " + only));
    }
    spec.commandLine().getOut().append(sql).flush();
    return 0;
  }
}
