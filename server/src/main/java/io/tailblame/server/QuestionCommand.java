package io.tailblame.server;

import io.tailblame.cluster.link.Address;
import io.tailblame.server.ask.Finding;
import io.tailblame.server.ask.Request;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.Fleet;
import io.tailblame.server.status.FleetStatus;
import io.tailblame.server.status.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** What the commands that put a question to the fleet have in common. */
abstract class QuestionCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "FILE", description = "The fleet file.")
  private Path file = Path.of("");

  @Option(
      names = "--http",
      paramLabel = "ADDRESS",
      description = "The HTTP port of the controller to ask through. Default: the leader's.")
  private @Nullable Address http;

  @Option(names = "--json", description = "Prints JSON.")
  private boolean json;

  @Spec private CommandSpec spec = CommandSpec.create();

  /** Returns the question, or throws {@link IllegalArgumentException} if the flags make none. */
  abstract Request request();

  @Override
  public Integer call() {
    Request request;
    try {
      request = request();
    } catch (IllegalArgumentException e) {
      throw new ConfigException(String.valueOf(e.getMessage()));
    }
    Fleet fleet = Fleet.readAsClient(file);
    if (http == null && fleet.controllers().isEmpty()) {
      throw new ConfigException(
          file + " lists no controllers, and this command asks the servers through a controller");
    }
    LeaderSearch search = new LeaderSearch(fleet, http, spec.commandLine().getErr());
    Finding finding = find(search, controller -> ask(fleet, controller, request));
    if (finding == null) {
      return 1;
    }
    PrintWriter out = spec.commandLine().getOut();
    out.print(json ? Json.write(finding) : finding.describe());
    out.flush();
    return finding.succeeded() ? 0 : 1;
  }

  /** Puts the question to one controller, and gives null if that does not answer. */
  @FunctionalInterface
  interface Asking {
    @Nullable Finding through(LeaderSearch.Found controller);
  }

  /** Returns the first answer, which is the leader's if that answers. */
  @Nullable Finding find(LeaderSearch search, Asking asking) {
    for (var found = search.find(); !found.isEmpty(); found = search.find()) {
      for (LeaderSearch.Found controller : found) {
        Finding finding = asking.through(controller);
        if (finding != null) {
          return finding;
        }
      }
    }
    return null;
  }

  private @Nullable Finding ask(Fleet fleet, LeaderSearch.Found process, Request request) {
    Address address = process.address();
    if (!(process.status() instanceof FleetStatus)) {
      throw new ConfigException(address + " is not a controller's HTTP port");
    }
    try {
      return Json.read(
          new StatusClient(fleet).ask(address, process.machine(), request.path(), request),
          request.findingType());
    } catch (IOException e) {
      if (e.getCause() instanceof ConfigException mistake) {
        throw mistake;
      }
      spec.commandLine()
          .getErr()
          .println("tailblame: no answer from " + address + ": " + e.getMessage());
      return null;
    }
  }
}
