package io.tailblame.server.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingDouble;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.tailblame.cluster.control.Role;
import io.tailblame.server.net.HttpPort;
import io.tailblame.server.status.FleetStatus;
import io.tailblame.server.status.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.helpers.NOPLogger;

/**
 * Collects a fleet's statuses in bounded space, and draws them as one HTML page that needs nothing
 * else. Any thread may call it.
 */
public final class Dashboard {
  private static final int MAX_FRAMES = 900;
  private static final int LATEST_FRAMES = 5;
  private static final List<String> SCRIPTS =
      List.of("text.js", "chart.js", "charts.js", "tables.js", "keys.js", "page.js");

  /** Statuses come each second, so a longer wait than this is a gap. */
  private static final double GAP_SECONDS = 3;

  /** After a start or a pause, a controller that is still listening has old figures or none. */
  private static final double SETTLING_SECONDS = 5;

  /** A whole run, as its clients measured it. Shares are from 0 to 1. */
  public record Scores(
      double goalMs,
      double warmupSeconds,
      double windowsOverGoal,
      double slowPages,
      double failedPages,
      double p99Ms,
      double longestBreachSeconds,
      double missRatio,
      List<KindScores> kinds) {}

  /** The same for one kind of page, in a run that has several. */
  public record KindScores(
      String name, double windowsOverGoal, double p99Ms, double failedPages, double thinPages) {}

  /** A window's p99 as the clients measured it, or null if it had no pages. */
  private record Measured(double seconds, @Nullable Double p99Ms) {}

  private record Data(
      String title,
      boolean live,
      int maxFrames,
      @Nullable FleetStatus status,
      @Nullable Scores scores,
      List<Frame> frames,
      List<Measured> measured,
      List<Timeline.Entry> timeline,
      List<MoveLog.Entry> moves) {}

  private final String title;
  private final boolean live;
  private final List<Frame> frames = new ArrayList<>();
  private final List<Measured> measured = new ArrayList<>();
  private final Timeline timeline;
  private final MoveLog moves;
  private @Nullable FleetStatus latest;
  private @Nullable Scores scores;
  private double latestSeconds;
  private double settledSeconds;
  private boolean afterGap;
  private double secondsPerFrame;

  private Dashboard(String title, boolean live, Timeline timeline, MoveLog moves) {
    this.title = title;
    this.live = live;
    this.timeline = timeline;
    this.moves = moves;
  }

  /**
   * Returns one that keeps a controller's latest statuses, and logs its timeline. Its times are
   * seconds since 1970.
   */
  public static Dashboard live(String controller) {
    return new Dashboard(
        controller,
        true,
        new Timeline(
            LoggerFactory.getLogger(Timeline.class), comparingDouble(Timeline.Entry::endSeconds)),
        new MoveLog(MAX_FRAMES));
  }

  /** Returns one that covers a whole run, more coarsely as it grows. Its times start at 0. */
  public static Dashboard report(String title) {
    return new Dashboard(
        title,
        false,
        new Timeline(
            NOPLogger.NOP_LOGGER, comparingDouble(each -> each.endSeconds() - each.startSeconds())),
        new MoveLog(Double.POSITIVE_INFINITY));
  }

  public synchronized void add(double seconds, FleetStatus status) {
    if (latest == null && live) {
      timeline.addEvent(seconds, Timeline.controller(status.id()) + " started");
    }
    if (latest == null || seconds - latestSeconds > GAP_SECONDS) {
      settledSeconds = seconds + SETTLING_SECONDS;
      afterGap = true;
    }
    latest = status;
    latestSeconds = seconds;
    status.noticesOfChanges().forEach(notice -> timeline.addEvent(seconds, notice.text()));
    if (status.role() == Role.LISTENING && seconds < settledSeconds) {
      return;
    }
    addFrame(Frame.of(seconds, afterGap, status));
    timeline.add(seconds, afterGap, status);
    afterGap = false;
    status.moves().forEach(move -> moves.add(seconds, move));
    if (frames.size() > MAX_FRAMES && live) {
      frames.remove(0);
    } else if (frames.size() > MAX_FRAMES) {
      secondsPerFrame = 2 * (seconds - frames.get(0).seconds()) / MAX_FRAMES;
      List<Frame> fine = List.copyOf(frames);
      frames.clear();
      fine.forEach(this::addFrame);
    }
  }

  private void addFrame(Frame frame) {
    int last = frames.size() - 1;
    if (last < 0 || secondsPerFrame == 0 || period(frame) != period(frames.get(last))) {
      frames.add(frame);
    } else {
      frames.set(last, frames.get(last).worseOf(frame));
    }
  }

  private long period(Frame frame) {
    return (long) (frame.seconds() / secondsPerFrame);
  }

  /** Adds the p99 that clients measured in the window that starts at {@code seconds}. */
  public synchronized void addMeasured(double seconds, double p99Ms) {
    measured.add(new Measured(seconds, p99Ms > 0 ? p99Ms : null));
  }

  /** Gives a report the scores that head it. */
  public synchronized void finish(Scores run) {
    scores = run;
  }

  /** Returns the whole page. */
  public String html() {
    // In JSON a "<" can only be inside a string, where its escape means the same but ends no tag.
    String data = json(MAX_FRAMES).replace("<", "\\u003c");
    return resource("page.html")
        .replace("/* style */", parts(List.of("page.css", "keys.css")))
        .replace("<!-- keys -->", parts(List.of("keys.html")))
        .replace("/* script */", parts(SCRIPTS))
        .replace("/* data */", data);
  }

  /**
   * Serves the page, and what it asks for: the latest each second, and all after it missed some.
   */
  public void route(HttpPort http) {
    http.route("/", "text/html; charset=utf-8", this::html);
    http.route("/latest", "application/json", () -> json(LATEST_FRAMES));
    http.route("/history", "application/json", () -> json(MAX_FRAMES));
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
              scores,
              List.copyOf(last),
              List.copyOf(measured),
              timeline.entries(),
              moves.entries());
    }
    return Json.write(data);
  }

  /** Joins resources. A saved report has no server to ask about keys, so it lacks those parts. */
  private String parts(List<String> names) {
    return names.stream()
        .filter(name -> live || !name.startsWith("keys."))
        .map(Dashboard::resource)
        .collect(joining());
  }

  /** Leaves out the indentation, which no browser needs and every saved report would carry. */
  private static String resource(String name) {
    try (InputStream in = requireNonNull(Dashboard.class.getResourceAsStream(name), name)) {
      return new String(in.readAllBytes(), UTF_8).replaceAll("(?m)^ +", "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
