package io.tailblame.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.channel.EventLoop;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One of this process's threads, as Linux's scheduler has it. For one caller at a time. */
final class KernelThread implements CoreHold.Subject {
  private static final Path TASKS = Path.of("/proc/self/task");

  /** In a thread's stat file, counting from the field after its name. */
  private static final int LAST_CORE_FIELD = 36;

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final int process = (int) ProcessHandle.current().pid();
  private final int id;
  private final Path directory;
  private @Nullable BitSet heldTo;
  private long threadsStarted;

  private KernelThread(int id) {
    this.id = id;
    this.directory = TASKS.resolve(Integer.toString(id));
  }

  /**
   * Returns the thread of a loop that is not the caller's.
   *
   * @throws IOException if /proc is missing, or numbers processes as another container does
   */
  static KernelThread of(EventLoop loop) throws IOException {
    Path own =
        loop.submit(() -> Files.readSymbolicLink(Path.of("/proc/thread-self")))
            .awaitUninterruptibly()
            .getNow();
    if (own == null || !own.startsWith(Long.toString(ProcessHandle.current().pid()))) {
      throw new IOException("/proc does not show this process");
    }
    KernelThread thread = new KernelThread(Integer.parseInt(own.getFileName().toString()));
    if (thread.cores().cardinality() < 2) {
      throw new IOException("it has only one core");
    }
    return thread;
  }

  BitSet cores() {
    return Affinity.of(id);
  }

  @Override
  public CoreHold.Times times() throws IOException {
    String[] fields = read("schedstat").split(" ", -1);
    return new CoreHold.Times(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
  }

  @Override
  public void hold() throws IOException {
    if (heldTo != null) {
      freeOffspring(heldTo);
      return;
    }
    String stat = read("stat");
    BitSet core = new BitSet();
    core.set(
        Integer.parseInt(
            stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[LAST_CORE_FIELD]));
    threadsStarted = threads.getTotalStartedThreadCount();
    heldTo = Affinity.set(id, core) ? core : null;
  }

  /** It gets the cores that the process has now, which an operator may have changed. */
  @Override
  public void release() {
    if (heldTo != null) {
      Affinity.set(id, Affinity.of(process));
      free(heldTo);
      heldTo = null;
    }
  }

  /** A thread inherits the cores of the thread that starts it. */
  private void freeOffspring(BitSet core) {
    long started = threads.getTotalStartedThreadCount();
    // One that a confined thread starts during this pass is found by the next.
    if (started != threadsStarted) {
      threadsStarted = started;
      free(core);
    }
  }

  private void free(BitSet core) {
    BitSet all = Affinity.of(process);
    File tasks = TASKS.toFile();
    for (String name : Objects.requireNonNullElse(tasks.list(), new String[0])) {
      int other = Integer.parseInt(name);
      if (other != id && Affinity.of(other).equals(core)) {
        Affinity.set(other, all);
      }
    }
  }

  private String read(String file) throws IOException {
    return Files.readString(directory.resolve(file), ISO_8859_1);
  }
}
