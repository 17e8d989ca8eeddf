package io.tailblame.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.cluster.link.Address;
import io.tailblame.server.config.ConfigException;
import java.io.PrintWriter;
import java.security.Security;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** The entry point of the commands that an operator runs. */
@Command(name = "tailblame", mixinStandardHelpOptions = true)
public final class Main {
  Main() {}

  public static void main(String[] args) {
    System.exit(run(new CommandLine(new Main()), args));
  }

  /**
   * Adds the operator's commands to those of {@code commands}, runs the one named, and returns its
   * exit code. A {@link ConfigException} is printed as one line, and gives 2.
   */
  public static int run(CommandLine commands, String... args) {
    // The JVM would remember a failed lookup for 10 s, and no system property can change that.
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    // Keys are printed as they are, whatever the locale.
    return withCommands(commands).setOut(new PrintWriter(System.out, true, UTF_8)).execute(args);
  }

  static CommandLine withCommands(CommandLine commands) {
    commands.getCommandSpec().version("tailblame " + version());
    return configure(
        commands
            .addSubcommand(new ServerCommand())
            .addSubcommand(new ControllerCommand())
            .addSubcommand(new RelayCommand())
            .addSubcommand(new SqlCommand())
            .addSubcommand(new StatusCommand())
            .addSubcommand(new SlowCommand())
            .addSubcommand(new HotCommand())
            .addSubcommand(new ExplainCommand())
            .addSubcommand(new DropCommand())
            .addSubcommand(new PlanCommand()));
  }

  static CommandLine configure(CommandLine commands) {
    return commands
        .registerConverter(Address.class, converter(Address::parse))
        .setExecutionExceptionHandler(
            (failure, command, parsed) -> {
              if (!(failure instanceof ConfigException)) {
                throw failure;
              }
              command.getErr().println("tailblame: " + failure.getMessage());
              return CommandLine.ExitCode.USAGE;
            });
  }

  private static String version() {
    String version = Main.class.getPackage().getImplementationVersion();
    return version == null ? "dev" : version;
  }

  static <T> ITypeConverter<T> converter(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(String.valueOf(e.getMessage()));
      }
    };
  }
}
