package io.tailblame.server;

import io.tailblame.server.ask.Request;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "slow",
    mixinStandardHelpOptions = true,
    description = "Shows recent pages near and over their goal, and what held each up.")
final class SlowCommand extends QuestionCommand {
  @Option(names = "--backend", paramLabel = "NAME", description = "Only pages that it held up.")
  private @Nullable String backend;

  @Option(names = "--kind", paramLabel = "NAME", description = "Only this kind of page.")
  private @Nullable String kind;

  @Option(names = "--limit", paramLabel = "N", description = "How many pages. Default: 20.")
  private @Nullable Integer limit;

  @Override
  Request request() {
    return new Request.Slow(backend, kind, limit);
  }
}
