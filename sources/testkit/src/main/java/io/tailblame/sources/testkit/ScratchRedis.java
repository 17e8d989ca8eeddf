package io.tailblame.sources.testkit;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The {@code redis-server} on the PATH, started empty. */
public final class ScratchRedis extends Child {
  /** Takes further flags, such as {@code "--appendonly", "yes"}. */
  public ScratchRedis(String... flags) {
    List<String> command = new ArrayList<>();
    command.add(find("redis-server", Stream.empty()).toString());
    command.addAll(List.of("--bind", "127.0.0.1", "--port", String.valueOf(port()), "--save", ""));
    command.addAll(List.of(flags));
    start(command);
  }

  public String url() {
    return "redis://127.0.0.1:" + port();
  }
}
