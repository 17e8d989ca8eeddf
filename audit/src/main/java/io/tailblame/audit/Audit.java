package io.tailblame.audit;

import io.tailblame.audit.mixed.MixedRun;
import io.tailblame.audit.mixed.MixedRun.Part;
import io.tailblame.audit.trial.FeedTrial;
import io.tailblame.audit.trial.Lanes;
import io.tailblame.audit.trial.TrialKind;
import io.tailblame.audit.trial.TrialKind.Trait;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the mixed fleet's parts, and then the trials. */
@Command(
    name = "scripts/audit",
    description =
        "Exits 0 if every promise was kept, 1 if not, 2 for bad input, 3 if it could not run.",
    showDefaultValues = true)
public final class Audit implements Callable<Integer> {
  private static final String MIXED = "mixed";
  private static final String TRIALS = "trials";

  @Option(
      names = "--parts",
      split = ",",
      description = "Parts, or these two lists of them. See docs/internals/audit.md.")
  List<String> parts = List.of(MIXED, TRIALS);

  @Option(names = "--lanes", description = "How many trials run side by side.")
  int lanes = Math.max(1, Runtime.getRuntime().availableProcessors() / 3);

  @Option(names = Lanes.OWN_TRIAL, hidden = true)
  @Nullable TrialKind ownTrial;

  @Mixin AuditOptions options = new AuditOptions();

  @Option(names = "--help", usageHelp = true, description = "Shows this.")
  boolean help;

  private final List<String> arguments;

  private Audit(String[] arguments) {
    this.arguments = List.of(arguments);
  }

  public static void main(String[] args) {
    Child.killAllAtExit();
    System.exit(
        new CommandLine(new Audit(args))
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExitCodeExceptionMapper(e -> e instanceof CommandLine.ParameterException ? 2 : 3)
            .execute(args));
  }

  @Override
  public Integer call() throws Exception {
    Optional<String> mistake = mistake().or(options::mistake);
    if (mistake.isPresent()) {
      System.err.println(mistake.get());
      return 2;
    }
    if (ownTrial != null) {
      return FeedTrial.run(ownTrial, options);
    }
    List<Part> mixed = chosen(Part.values(), MIXED);
    int code = mixed.isEmpty() ? 0 : new MixedRun(options).run(mixed);
    return Math.max(code, Lanes.run(trials(), lanes, arguments));
  }

  private Optional<String> mistake() {
    List<String> known = new ArrayList<>(List.of(MIXED, TRIALS));
    Stream.of(Part.values()).map(Audit::spelling).forEach(known::add);
    Stream.of(TrialKind.values()).map(Audit::spelling).forEach(known::add);
    if (!known.containsAll(parts) || lanes < 1) {
      return Optional.of("--lanes must be 1 or more, and --parts some of " + known);
    }
    List<String> upgrading = new ArrayList<>(List.of(MIXED));
    Stream.of(Part.values()).map(Audit::spelling).forEach(upgrading::add);
    Stream.of(TrialKind.values())
        .filter(kind -> kind.has(Trait.UPGRADES))
        .map(Audit::spelling)
        .forEach(upgrading::add);
    return options.upgradeFrom == null || upgrading.containsAll(parts)
        ? Optional.empty()
        : Optional.of("--upgrade-from needs --parts that are some of " + upgrading);
  }

  private List<TrialKind> trials() {
    return chosen(TrialKind.values(), TRIALS);
  }

  private <T extends Enum<T>> List<T> chosen(T[] all, String nameOfAll) {
    return Stream.of(all)
        .filter(part -> parts.contains(nameOfAll) || parts.contains(spelling(part)))
        .toList();
  }

  private static String spelling(Enum<?> part) {
    return part.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
