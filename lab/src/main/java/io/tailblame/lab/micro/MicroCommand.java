package io.tailblame.lab.micro;

import io.tailblame.server.config.Units;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

/** Groups the benchmarks that need only one process. */
@Command(
    name = "micro",
    description = "Measures one server's store beside its rivals.",
    subcommands = {
      EmbeddedCommand.class,
      FullCommand.class,
      ColdCommand.class,
      DiskCommand.class,
      EvictionCommand.class,
      FanOutCommand.class,
      StormCommand.class
    })
public final class MicroCommand {
  static Values values(CommandSpec command, long meanBytes) {
    if (meanBytes < 16 || meanBytes > 1 << 20) {
      throw new ParameterException(command.commandLine(), "--value must be from 16B to 1MB");
    }
    return new Values((int) meanBytes);
  }

  /** Reads a size such as {@code 32GB}. */
  static final class Size implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return Units.sizeBytes(text);
    }
  }
}
