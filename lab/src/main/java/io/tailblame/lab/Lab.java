package io.tailblame.lab;

import io.tailblame.lab.baseline.CompareCommand;
import io.tailblame.lab.baseline.GenerateCommand;
import io.tailblame.lab.baseline.HindsightCommand;
import io.tailblame.lab.baseline.IdealCommand;
import io.tailblame.lab.bench.BenchCommand;
import io.tailblame.lab.bench.DemoCommand;
import io.tailblame.lab.bench.UpCommand;
import io.tailblame.lab.flags.RunFlags;
import io.tailblame.lab.micro.MicroCommand;
import io.tailblame.lab.sim.CheckPlanCommand;
import io.tailblame.lab.sim.SimulateCommand;
import io.tailblame.lab.versus.VersusCommand;
import io.tailblame.server.Main;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The commands that run scenarios. They exit with 1 for a broken promise and 2 for bad input. */
@Command(
    name = "tailblame",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    exitCodeOnExecutionException = RunFlags.FAILED)
public final class Lab {

  private Lab() {}

  public static void main(String[] arguments) {
    System.exit(Main.run(commandLine(), arguments));
  }

  /** Returns the parser, with every command. */
  public static CommandLine commandLine() {
    CommandLine line = new CommandLine(new Lab());
    line.addSubcommand(new DemoCommand());
    line.addSubcommand(new UpCommand());
    line.addSubcommand(new BenchCommand());
    line.addSubcommand(new SimulateCommand());
    line.addSubcommand(new CompareCommand(Lab.class));
    line.addSubcommand(new GenerateCommand());
    line.addSubcommand(new VersusCommand());
    line.addSubcommand(new MicroCommand());
    line.addSubcommand(new HindsightCommand());
    line.addSubcommand(new IdealCommand());
    line.addSubcommand(new CheckPlanCommand());

    return line.setCaseInsensitiveEnumValuesAllowed(true).setExpandAtFiles(false);
  }
}
