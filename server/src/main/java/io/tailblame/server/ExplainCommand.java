package io.tailblame.server;

import io.tailblame.server.ask.Request;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "explain",
    mixinStandardHelpOptions = true,
    description = "Shows where a key is held, why it was last fetched, and whether it would hit.")
final class ExplainCommand extends QuestionCommand {
  @Parameters(index = "1", paramLabel = "KEY", description = "A key, such as reviews:17.")
  private String key = "";

  @Override
  Request request() {
    return new Request.Explain(key);
  }
}
