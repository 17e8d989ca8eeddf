package io.tailblame.lab.micro;

import io.tailblame.server.config.Units;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;

/** Groups the benchmarks that need only one process. */
@Command(
    name = "micro",
    description = "Measures one server's store beside its rivals.",
    subcommands = {EvictionCommand.class})
public final class MicroCommand {
  /** Reads a size such as {@code 32GB}. */
  static final class Size implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return Units.sizeBytes(text);
    }
  }
}
