package io.tailblame.server;

import io.tailblame.server.ask.DropFinding;
import io.tailblame.server.ask.Finding;
import io.tailblame.server.ask.KeyName;
import io.tailblame.server.ask.Request;
import io.tailblame.server.status.FleetStatus;
import io.tailblame.source.Wildcards;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "drop",
    mixinStandardHelpOptions = true,
    description = "Drops keys, or a whole backend, from every cache, and says who heard.")
final class DropCommand extends QuestionCommand {
  @Parameters(
      index = "1..*",
      paramLabel = "KEY",
      description = "A key, such as reviews:17, or a group, such as 'reviews:{sku17}*'.")
  private List<String> keys = new ArrayList<>();

  @Option(
      names = "--backend",
      paramLabel = "NAME",
      description = "Drops every key of this backend, which must then bear the refill.")
  private @Nullable String backend;

  /**
   * One controller need not know the whole fleet: it may be cut in two, or be changing its name or
   * its secret. So this also goes through each controller that may know other servers.
   */
  @Override
  @Nullable Finding find(LeaderSearch search, Asking asking) {
    DropFinding all = null;
    int mostServers = 0;
    List<String> unasked = new ArrayList<>();
    for (var found = search.find(); !found.isEmpty(); found = search.find()) {
      for (LeaderSearch.Found controller : found) {
        FleetStatus status = controller.status() instanceof FleetStatus its ? its : null;
        if (all != null && (status == null || !mayKnowOthers(status, mostServers))) {
          continue;
        }
        if (asking.through(controller) instanceof DropFinding finding) {
          all = all == null ? finding : all.and(finding);
          mostServers = Math.max(mostServers, status == null ? 0 : status.serversKnown());
        } else if (all != null) {
          unasked.add(controller.address().toString());
        }
      }
    }
    search.mismatched().forEach(address -> unasked.add(address.toString()));
    return all == null ? null : all.without(unasked);
  }

  private static boolean mayKnowOthers(FleetStatus controller, int serversAsked) {
    return controller.serversKnown() > (controller.leads() ? 0 : serversAsked);
  }

  @Override
  Request request() {
    if (keys.isEmpty() == (backend == null)) {
      throw new IllegalArgumentException("give either keys, such as reviews:17, or --backend");
    }
    return new Request.Drop(
        backend == null
            ? keys
            : List.of(new KeyName(Request.checkName(backend), Wildcards.EVERYTHING).toString()));
  }
}
