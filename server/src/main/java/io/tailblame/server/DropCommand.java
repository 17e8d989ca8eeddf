package io.tailblame.server;

import io.tailblame.server.ask.KeyName;
import io.tailblame.server.ask.Request;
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
