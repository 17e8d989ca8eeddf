package io.tailblame.lab;

import io.tailblame.server.config.ConfigException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The commands that run scenarios. They exit with 1 for a broken promise and 2 for bad input. */
@Command(
    name = "tailblame",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    exitCodeOnExecutionException = Lab.FAILED)
public final class Lab {
  /** The exit code when the run itself could not be carried out. */
  static final int FAILED = 3;

  private Lab() {}

  public static void main(String[] arguments) {
    System.exit(commandLine().execute(arguments));
  }

  /** Returns the parser, with every command. */
  public static CommandLine commandLine() {
    CommandLine line = new CommandLine(new Lab());
    // One line for each command.

    return line.setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler(
            (failure, command, parsed) -> {
              if (!(failure instanceof ConfigException)) {
                throw failure;
              }
              command.getErr().println(failure.getMessage());
              return CommandLine.ExitCode.USAGE;
            });
  }
}
