package io.tailblame.server;

import io.tailblame.server.ask.Request;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "hot",
    mixinStandardHelpOptions = true,
    description = "Shows the keys with the most reads, fetches and bytes.")
final class HotCommand extends QuestionCommand {
  @Option(names = "--backend", paramLabel = "NAME", description = "Only this backend's keys.")
  private @Nullable String backend;

  @Option(names = "--limit", paramLabel = "N", description = "How many keys of each. Default: 10.")
  private @Nullable Integer limit;

  @Override
  Request request() {
    return new Request.Hot(backend, limit);
  }
}
