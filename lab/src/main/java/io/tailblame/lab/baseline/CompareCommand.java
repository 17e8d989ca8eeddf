package io.tailblame.lab.baseline;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tailblame.lab.scenario.ScenarioReader;
import io.tailblame.server.config.ConfigException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tailblame compare}. Each run is a process, so that its memory goes when it ends. */
@Command(
    name = "compare",
    sortOptions = false,
    description = "Simulates scenarios under several policies and seeds, and prints one table.")
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
public final class CompareCommand implements Callable<Integer> {
  private static final String LRU = "+lru";
  private static final Pattern SPACES = Pattern.compile("\\s+");
  private static final Pattern BEFORE_FLAG = Pattern.compile("\\s+(?=--)");

  @Parameters(arity = "1..*", paramLabel = "SCENARIO", description = "Scenario files.")
  private List<Path> files;

  @Option(
      names = "--policies",
      split = ",",
      paramLabel = "NAME",
      defaultValue = "tail-blame,robinhood,static,shared-lru",
      description = "Add +lru to a name for LRU eviction. Default: ${DEFAULT-VALUE}.")
  private List<String> policies;

  @Option(
      names = "--also",
      paramLabel = "LABEL=FLAGS",
      description = "A further column, such as 'eager=--policy robinhood --tax 0.05'.")
  private Map<String, String> also = new LinkedHashMap<>();

  @Option(
      names = "--flags",
      paramLabel = "FLAGS",
      description = "Flags of simulate for every run, such as '--pool off'.")
  private String flags = "";

  @Option(
      names = "--seeds",
      split = ",",
      paramLabel = "N",
      defaultValue = "1,2,3",
      description = "Default: ${DEFAULT-VALUE}.")
  private List<Long> seeds;

  @Option(names = "--jobs", paramLabel = "N", description = "Runs at once. Default: 2.")
  private int jobs = 2;

  @Option(
      names = "--results",
      paramLabel = "FOLDER",
      description = "Keeps each run's JSON and log. A run found there is not repeated.")
  private @Nullable Path results;

  private final Class<?> main;

  /** Takes the class whose {@code main} method can run {@code simulate}. */
  public CompareCommand(Class<?> main) {
    this.main = main;
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Map<String, String> contenders = contenders();
    files.forEach(ScenarioReader::read);
    if (files.stream().map(CompareCommand::label).distinct().count() < files.size()) {
      throw new ConfigException("two scenario files have the same name; rename one");
    }
    if (jobs < 1) {
      throw new ConfigException("--jobs: write 1 or more");
    }
    Path folder =
        results == null
            ? Files.createTempDirectory("tailblame-compare-")
            : Files.createDirectories(results);
    System.err.println("Each run's JSON and log go to " + folder);
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> ProcessHandle.current().children().forEach(ProcessHandle::destroy)));
    ExecutorService pool = Executors.newFixedThreadPool(jobs);
    try {
      return compare(contenders, folder, pool);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof ConfigException refused) {
        throw refused;
      }
      throw e;
    } finally {
      pool.shutdownNow();
    }
  }

  private Map<String, String> contenders() {
    Map<String, String> contenders = new LinkedHashMap<>();
    for (String policy : policies) {
      contenders.put(policy, "--policy " + policy.replace(LRU, " --eviction lru"));
    }
    contenders.putAll(also);
    for (String label : contenders.keySet()) {
      if (!label.matches("[\\w.+-]+")) {
        throw new ConfigException("cannot use '" + label + "'; use letters, digits and . + - _");
      }
    }
    return contenders;
  }

  private int compare(Map<String, String> contenders, Path folder, ExecutorService pool)
      throws InterruptedException, ExecutionException {
    List<Future<JsonNode>> runs = new ArrayList<>();
    for (Path file : files) {
      contenders.forEach(
          (contender, own) -> {
            for (long seed : seeds) {
              Path stem = folder.resolve(label(file) + "." + contender + "." + seed);
              runs.add(pool.submit(() -> run(file, merged(flags, own, "--seed " + seed), stem)));
            }
          });
    }
    Comparison comparison = new Comparison(List.copyOf(contenders.keySet()));
    int exitCode = 0;
    for (int first = 0; first < runs.size(); first += seeds.size()) {
      List<JsonNode> cell = new ArrayList<>();
      for (Future<JsonNode> run : runs.subList(first, first + seeds.size())) {
        cell.add(run.get());
        for (JsonNode count : run.get().path("violations")) {
          exitCode = count.asLong() > 0 ? 1 : exitCode;
        }
      }
      comparison.add(label(files.get(first / seeds.size() / contenders.size())), cell);
    }
    System.out.print(comparison.markdown());
    if (exitCode != 0) {
      System.out.println("A promise was broken: see 'violations' in the logs in " + folder);
    }
    return exitCode;
  }

  /** Joins lines of flags. Where two give the same flag, the later one wins. */
  private static String merged(String... lines) {
    Map<String, String> byName = new LinkedHashMap<>();
    BEFORE_FLAG
        .splitAsStream(String.join(" ", lines).strip())
        .forEach(flag -> byName.put(flag.split("[\\s=]", 2)[0], flag));
    return String.join(" ", byName.values());
  }

  private JsonNode run(Path scenario, String runFlags, Path stem)
      throws IOException, InterruptedException {
    Path json = Path.of(stem + ".json");
    Path log = Path.of(stem + ".log");
    Path asked = Path.of(stem + ".asked");
    String question = "# " + runFlags + "\n" + Files.readString(scenario, ISO_8859_1);
    if (Files.exists(asked) && !Files.readString(asked).equals(question)) {
      Files.deleteIfExists(json);
    }
    if (!Files.exists(json)) {
      Files.writeString(asked, question);
      List<String> command = new ArrayList<>();
      command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
      command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
      command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
      command.addAll(List.of("simulate", scenario.toAbsolutePath().toString()));
      command.addAll(List.of("--json", json.toString()));
      SPACES.splitAsStream(runFlags.strip()).forEach(command::add);
      if (!runFlags.contains("--threads")) {
        command.addAll(List.of("--threads", "1"));
      }
      new ProcessBuilder(command)
          .redirectErrorStream(true)
          .redirectOutput(log.toFile())
          .start()
          .waitFor();
      if (!Files.exists(json)) {
        String said = Files.readString(log).lines().findFirst().orElse("");
        throw new ConfigException("a run failed; see " + log + ", which begins: " + said);
      }
      System.err.println("Ended " + stem.getFileName());
    }
    return new ObjectMapper().readTree(json.toFile());
  }

  private static String label(Path file) {
    return String.valueOf(file.getFileName()).replaceFirst("\\.ya?ml$", "");
  }
}
