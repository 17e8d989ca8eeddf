package io.tailblame.server.config;

import static io.tailblame.server.config.Inotify.CLOSE_WRITE;
import static io.tailblame.server.config.Inotify.EXCLUDE_UNLINKED;
import static io.tailblame.server.config.Inotify.MODIFY;
import static io.tailblame.server.config.Inotify.MOVED_TO;
import static io.tailblame.server.config.Inotify.OVERFLOW;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whether a program of this machine has written to a file, and has yet to close it. Any
 * thread may call it. Off Linux, and for a writer on another machine, it sees nothing.
 *
 * <p>It watches the file, which may be mounted by itself in a container, and also its directory, in
 * which a new file may take its name.
 */
final class Writers implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Writers.class);
  private static final int NONE = -1;

  /** What has happened since the last look. */
  enum Activity {
    QUIET,
    WRITTEN,
    UNFINISHED
  }

  private final Path file;
  private final byte[] buffer = new byte[4096];
  private int events;
  private int fileWatch = NONE;
  private int directoryWatch = NONE;
  private String name = "";
  private boolean unfinished;

  Writers(Path file, boolean mayLoadNativeCode) {
    this.file = file;
    this.events = mayLoadNativeCode ? open() : NONE;
    var unused = look();
  }

  private static int open() {
    try {
      int opened = Inotify.inotify_init1(Inotify.NONBLOCK_AND_CLOEXEC);
      if (opened == NONE) {
        LOG.warn("Edit the fleet file only by renaming, or raise fs.inotify.max_user_instances");
      }
      return opened;
    } catch (LinkageError e) {
      LOG.debug("A writer of the fleet file cannot be seen: {}", e.toString());
      return NONE;
    }
  }

  Activity look() {
    try {
      return look(file.toRealPath());
    } catch (IOException missing) {
      return Activity.WRITTEN;
    }
  }

  private synchronized Activity look(Path real) {
    if (events == NONE) {
      return Activity.QUIET;
    }
    boolean written = false;
    for (long length; (length = Inotify.read(events, buffer, buffer.length)) > 0; ) {
      ByteBuffer batch = ByteBuffer.wrap(buffer, 0, (int) length).order(ByteOrder.nativeOrder());
      while (batch.hasRemaining()) {
        written |= take(batch);
      }
    }
    follow(real);
    return unfinished ? Activity.UNFINISHED : written ? Activity.WRITTEN : Activity.QUIET;
  }

  /** Reads one event, and returns whether it may be about the file. */
  private boolean take(ByteBuffer batch) {
    int watch = batch.getInt();
    int mask = batch.getInt();
    batch.getInt(); // What pairs the two halves of a rename.
    byte[] padded = new byte[batch.getInt()];
    batch.get(padded);
    boolean ofFile =
        watch == fileWatch
            || (watch == directoryWatch
                && new String(padded, UTF_8).replace("\0", "").equals(name));
    if ((mask & OVERFLOW) == 0 && !(ofFile && (mask & (MODIFY | CLOSE_WRITE | MOVED_TO)) != 0)) {
      return false;
    }
    unfinished = (mask & MODIFY) != 0;
    if ((mask & MOVED_TO) != 0) {
      Inotify.inotify_rm_watch(events, fileWatch); // Its writer no longer matters.
      fileWatch = NONE;
    }
    return true;
  }

  /** Moves the watches to the file that the path now leads to. */
  private void follow(Path real) {
    int directoryBefore = directoryWatch;
    String nameBefore = name;
    name = String.valueOf(real.getFileName());
    fileWatch = watch(fileWatch, real.toString(), MODIFY | CLOSE_WRITE);
    directoryWatch =
        watch(
            directoryWatch,
            String.valueOf(real.getParent()),
            MODIFY | CLOSE_WRITE | MOVED_TO | EXCLUDE_UNLINKED);
    unfinished &= directoryWatch == directoryBefore && name.equals(nameBefore);
  }

  private int watch(int before, String path, int mask) {
    int now = Inotify.inotify_add_watch(events, path, mask);
    if (before != NONE && before != now) {
      Inotify.inotify_rm_watch(events, before);
    }
    return now;
  }

  @Override
  public synchronized void close() {
    if (events != NONE) {
      Inotify.close(events);
      events = NONE;
    }
  }
}
