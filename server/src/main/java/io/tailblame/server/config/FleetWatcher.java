package io.tailblame.server.config;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.tailblame.sources.support.Retries;
import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the fleet file, and then each edit of it.
 *
 * <p>It compares contents rather than asking for file events, which miss a swapped link, as in a
 * Kubernetes ConfigMap. An edit counts once two polls agree on it, and its {@link Writers writer}
 * has closed the file. Half of a file can be valid. It would give a backend the wrong source, and
 * drop the entries of every backend in the other half.
 */
public final class FleetWatcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FleetWatcher.class);
  private static final long POLL_MILLIS = 500;

  /** Two edits that other processes told apart can fall between polls that are this far apart. */
  private static final long GAP_NANOS = MILLISECONDS.toNanos(4 * POLL_MILLIS);

  private static final int PATIENT_POLLS = 10;
  private static final String LACKS_VARIABLE =
      "names a variable that this process lacks, and so takes effect at the next restart. That"
          + " will fail unless the variable is set for it";

  private final Path file;
  private final Fleet first;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("tailblame-file", true));
  private final boolean readsSources;
  private final Retries retries = new Retries();
  private final Writers writers;
  private volatile Fleet inForce;
  private byte[] seen;
  private byte[] tried;
  private @Nullable Object appliedFrom;
  private @Nullable Long polledNanos;
  private boolean missedEdits;

  /** That file, kept open so that no later one can be given its key. */
  private volatile InputStream held = InputStream.nullInputStream();

  private volatile String problem = "";

  /** How many polls in a row have found the file part written. */
  private volatile int unfinishedPolls;

  /** Takes whether this process reads its backends' {@code source} sections. */
  public FleetWatcher(Path file, boolean readsSources) {
    this(file, readsSources, /* mayLoadNativeCode= */ true);
  }

  /** With no native code, it cannot tell that a writer has yet to finish. */
  public FleetWatcher(Path file, boolean readsSources, boolean mayLoadNativeCode) {
    this.file = file;
    this.readsSources = readsSources;
    this.seen = Yaml.load(file);
    this.tried = seen;
    this.appliedFrom = fileKey(file);
    this.first = Fleet.parse(file, seen, System.getenv());
    this.inForce = first;
    this.writers = new Writers(file, mayLoadNativeCode);
    holdFile();
  }

  /** Returns the file as it was at the start. */
  public Fleet first() {
    return first;
  }

  /** Returns why the file as it now stands is not in force, or nothing if it is. */
  public String problem() {
    if (unfinishedPolls >= PATIENT_POLLS) {
      return "a program has written to the file, and has not closed it";
    }
    return problem.isEmpty() ? inForce.top().problemOfNamedFiles() : problem;
  }

  /**
   * Returns whether the edit that is being applied was made while this process was starting or
   * paused, so that others may have come and gone before it. Only {@code apply} may call it.
   */
  public boolean mayHaveMissedEdits() {
    return missedEdits;
  }

  /**
   * Gives each edit to {@code apply}, which may refuse it with a {@link ConfigException}, and then
   * to {@code checkStart}, which throws if the next start would refuse it. A finished edit from
   * before this call is applied before it returns.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // Closing stops the thread.
  public void watch(Consumer<Fleet> apply, Consumer<Fleet> checkStart) {
    poll(apply, checkStart);
    if (missedEdits) {
      LockSupport.parkNanos(MILLISECONDS.toNanos(POLL_MILLIS));
      poll(apply, checkStart);
    }
    Tasks.repeat(thread, POLL_MILLIS, POLL_MILLIS, MILLISECONDS, () -> poll(apply, checkStart));
  }

  void poll(Consumer<Fleet> apply, Consumer<Fleet> checkStart) {
    poll(Clock.SYSTEM.nanos(), apply, checkStart);
  }

  void poll(long nowNanos, Consumer<Fleet> apply, Consumer<Fleet> checkStart) {
    boolean followsGap = polledNanos == null || nowNanos - polledNanos > GAP_NANOS;
    polledNanos = nowNanos;
    try {
      byte[] before = seen;
      seen = Yaml.load(file);
      missedEdits = !Arrays.equals(seen, tried) && (missedEdits || followsGap);
      Writers.Activity activity = writers.look();
      unfinishedPolls = activity == Writers.Activity.UNFINISHED ? unfinishedPolls + 1 : 0;
      if (unfinishedPolls == PATIENT_POLLS) {
        LOG.warn("An edit of {} waits until its writer has closed it", file);
      }
      if (activity != Writers.Activity.QUIET
          || !Arrays.equals(seen, before)
          || Arrays.equals(seen, tried)) {
        retries.reset();
      } else if (retries.isDue()) {
        tried = seen;
        applyEdit(fileKey(file), apply, checkStart);
        missedEdits = false;
        holdFile();
      }
    } catch (RuntimeException | Error e) {
      String message = e instanceof ConfigException ? String.valueOf(e.getMessage()) : e.toString();
      if (!message.equals(problem)) {
        LOG.error("Ignored an edit, and kept the settings in force: {}", message);
      }
      problem = message;
      tried = new byte[] {0};
    }
  }

  private synchronized void applyEdit(
      @Nullable Object key, Consumer<Fleet> apply, Consumer<Fleet> checkStart) {
    if (thread.isShutdown()) {
      return;
    }
    boolean inPlace = Objects.equals(key, appliedFrom);
    List<ConfigException> spoiled = new ArrayList<>();
    Field top = Yaml.parse(file.toString(), seen, inPlace, System.getenv(), spoiled::add);
    List<String> unset = top.unsetVariables().toList();
    Fleet atRestart = unset.isEmpty() ? null : readWithStandIns(unset);
    NewVariables waiting = new NewVariables(readsSources);
    waiting.takeOutOf(top, inForce.top());
    Fleet edited = Fleet.read(top);
    apply.accept(edited);
    inForce = edited;
    appliedFrom = key;
    problem = problemAtRestart(atRestart == null ? edited : atRestart, checkStart);
    LOG.info("Applied an edit of {}", file);
    for (ConfigException each : spoiled) {
      problem = "The next start will refuse the file: " + each.getMessage();
      LOG.error("{}", problem);
    }
    for (String field : first.changesNeedingRestart(edited)) {
      LOG.warn("The change to '{}' takes effect at the next restart", field);
    }
    for (String field : waiting.keptFields) {
      LOG.warn("'{}' {}", field, LACKS_VARIABLE);
    }
    for (String backend : waiting.skippedBackends) {
      problem = "The new " + backend + " is not served: it " + LACKS_VARIABLE;
      LOG.error("{}", problem);
    }
  }

  /**
   * Reads the file as a start that has these variables would, so that a mistake beside one is
   * refused. Returns null if that turns on a variable's value.
   */
  private @Nullable Fleet readWithStandIns(List<String> variables) {
    Map<String, String> environment = new HashMap<>(System.getenv());
    variables.forEach(variable -> environment.put(variable, Field.STAND_IN));
    try {
      Fleet fleet =
          Fleet.read(Yaml.parse(file.toString(), seen, false, environment, spoiled -> {}));
      if (readsSources) {
        fleet.backends().values().forEach(backend -> check(backend, fleet));
      }
      return fleet;
    } catch (ConfigException.InStandIn e) {
      return null;
    }
  }

  private static void check(BackendConfig backend, Fleet fleet) {
    try {
      var unused = backend.route(backend.connector(), !fleet.relays().isEmpty());
    } catch (ConfigException.InStandIn e) {
      // The other backends can still be checked.
    }
  }

  /** Returns what changes when another file is renamed over this one, or null if nothing tells. */
  private static @Nullable Object fileKey(Path file) {
    try {
      return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
    } catch (IOException e) {
      throw new ConfigException(file + ": cannot read it (" + e + ")");
    }
  }

  /** Lets go of the last file, and holds the one that is there now unless this is closed. */
  private void holdFile() {
    InputStream earlier = held;
    try (earlier) {
      held = thread.isShutdown() ? InputStream.nullInputStream() : Files.newInputStream(file);
    } catch (IOException e) {
      LOG.debug("Cannot keep {} open: {}", file, e.toString());
    }
  }

  private static String problemAtRestart(Fleet edited, Consumer<Fleet> checkStart) {
    try {
      checkStart.accept(edited);
      return "";
    } catch (ConfigException | IllegalArgumentException e) {
      LOG.error("With these flags, the next start will refuse the file: {}", e.getMessage());
      return String.valueOf(e.getMessage());
    }
  }

  /**
   * Waits for an edit that is being applied, so that nothing is opened afterwards. It does not wait
   * for a read of the file, whose disk may have hung.
   */
  @Override
  public synchronized void close() {
    thread.shutdown();
    writers.close();
    holdFile();
  }
}
