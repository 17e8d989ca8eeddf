package io.tailblame.server;

import static java.util.stream.Collectors.joining;

import io.tailblame.server.config.BackendConfig;
import io.tailblame.server.config.BackendConfig.Database;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.Fleet;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "sql",
    mixinStandardHelpOptions = true,
    description =
        "Prints the SQL that the backends' feeds and replicas need: grants for a binary log, or a change table.")
final class SqlCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "FILE", description = "The fleet file.")
  private Path file = Path.of("");

  @Parameters(
      index = "1..*",
      paramLabel = "BACKEND",
      description = "Those of one database. Default: all.")
  private List<String> only = new ArrayList<>();

  @Spec private CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() {
    List<BackendConfig> backends =
        Fleet.readAsClient(file).backends().values().stream()
            .filter(backend -> only.isEmpty() || only.contains(backend.name()))
            .filter(backend -> !backend.setupSql().isEmpty())
            .toList();
    List<String> lacking = new ArrayList<>(only);
    lacking.removeAll(backends.stream().map(BackendConfig::name).toList());
    if (backends.isEmpty() || !lacking.isEmpty()) {
      throw new ConfigException(
          "%s has no backend%s whose feed is a change table or a binary log, or that has replicas; see docs/connect.md"
              .formatted(file, only.isEmpty() ? "" : " named " + lacking.get(0)));
    }
    requireOneDatabase(backends);
    String sql =
        backends.stream()
            .map(backend -> "-- For the backend " + backend.name() + ".\n" + backend.setupSql())
            .collect(joining("\n"));
    spec.commandLine().getOut().append(sql).flush();
    return 0;
  }

  /**
   * The script is piped into one database, where another's part would fail halfway. One database
   * may have several hosts, as behind a pooler, but only the operator can say so.
   */
  private void requireOneDatabase(List<BackendConfig> backends) {
    Map<Database, String> commands = new LinkedHashMap<>();
    for (BackendConfig backend : backends) {
      backend
          .setupDatabase()
          .map(
              own ->
                  commands.keySet().stream()
                      .filter(other -> isSame(own, other))
                      .findFirst()
                      .orElse(own))
          .ifPresent(database -> commands.merge(database, " " + backend.name(), String::concat));
    }
    if (commands.size() > 1) {
      throw new ConfigException(
          commands.entrySet().stream()
              .map(
                  it ->
                      "\n  tailblame sql %s%s  # %s"
                          .formatted(file, it.getValue(), describe(it.getKey())))
              .collect(
                  joining(
                      "",
                      "these backends are in several databases, so print each one's SQL:",
                      "")));
    }
  }

  private boolean isSame(Database one, Database other) {
    return one.name().equals(other.name())
        && (!only.isEmpty() || !Collections.disjoint(one.hosts(), other.hosts()));
  }

  private static String describe(Database database) {
    return database.name() + " at " + String.join(",", new TreeSet<>(database.hosts()));
  }
}
