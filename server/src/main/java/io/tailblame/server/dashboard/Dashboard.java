package io.tailblame.server.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tailblame.server.status.FleetStatus;
import io.tailblame.server.status.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects a fleet's statuses in bounded space, and draws them as one HTML page that needs nothing
 * else. Any thread may call it.
 */
public final class Dashboard {
  private static final int MAX_FRAMES = 900;

  /** A window's p99 as the clients measured it. */
  private record Measured(double seconds, double p99Ms) {}

  private record Data(
      String title,
      boolean live,
      int maxFrames,
      @Nullable FleetStatus status,
      List<Frame> frames,
      List<Measured> measured,
      List<MoveLog.Entry> moves) {}

  private final String title;
  private final boolean live;
  private final List<Frame> frames = new ArrayList<>();
  private final List<Measured> measured = new ArrayList<>();
  private final MoveLog moves;
  private @Nullable FleetStatus latest;
  private double secondsPerFrame;

  private Dashboard(String title, boolean live, Comparator<MoveLog.Entry> leastWorthKeeping) {
    this.title = title;
    this.live = live;
    this.moves = new MoveLog(leastWorthKeeping);
  }

  /** Returns one that keeps the latest statuses. Its times are seconds since 1970. */
  public static Dashboard live(String title) {
    return new Dashboard(title, true, Comparator.comparingDouble(MoveLog.Entry::endSeconds));
  }

  /** Returns one that covers a whole run, more coarsely as it grows. Its times start at 0. */
  public static Dashboard report(String title) {
    return new Dashboard(title, false, Comparator.comparingDouble(MoveLog.Entry::size));
  }

  public synchronized void add(double seconds, FleetStatus status) {
    latest = status;
    status.moves().forEach(move -> moves.add(seconds, move));
    addFrame(Frame.of(seconds, status));
    if (frames.size() > MAX_FRAMES && live) {
      frames.remove(0);
    } else if (frames.size() > MAX_FRAMES) {
      secondsPerFrame = 2 * (seconds - frames.get(0).seconds()) / MAX_FRAMES;
      List<Frame> fine = List.copyOf(frames);
      frames.clear();
      fine.forEach(this::addFrame);
    }
  }

  /** Of the frames in one period, the one with the worst p99 stays, so that no breach is hidden. */
  private void addFrame(Frame frame) {
    int last = frames.size() - 1;
    if (last < 0 || secondsPerFrame == 0 || period(frame) != period(frames.get(last))) {
      frames.add(frame);
    } else if (frame.p99Ms() > frames.get(last).p99Ms()) {
      frames.set(last, frame);
    }
  }

  private long period(Frame frame) {
    return (long) (frame.seconds() / secondsPerFrame);
  }

  /** Adds the p99 that clients measured in the window that starts at {@code seconds}. */
  public synchronized void addMeasured(double seconds, double p99Ms) {
    measured.add(new Measured(seconds, p99Ms));
  }

  /** Returns the whole page. */
  public String html() {
    // In JSON a "<" can only be inside a string, where its escape means the same but ends no tag.
    String data = json(MAX_FRAMES).replace("<", "\\u003c");
    return resource("page.html")
        .replace("/* style */", resource("page.css"))
        .replace("/* script */", resource("charts.js") + resource("page.js"))
        .replace("/* data */", data);
  }

  /** Returns what a live page asks for each second. */
  public String latestJson() {
    return json(5);
  }

  private String json(int frameCount) {
    Data data;
    synchronized (this) {
      List<Frame> last = frames.subList(Math.max(0, frames.size() - frameCount), frames.size());
      data =
          new Data(
              title,
              live,
              MAX_FRAMES,
              latest,
              List.copyOf(last),
              List.copyOf(measured),
              moves.entries());
    }
    return Json.write(data);
  }

  private static String resource(String name) {
    try (InputStream in = requireNonNull(Dashboard.class.getResourceAsStream(name), name)) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
