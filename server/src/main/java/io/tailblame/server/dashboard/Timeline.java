package io.tailblame.server.dashboard;

import static java.util.Objects.requireNonNull;

import io.tailblame.server.status.FleetStatus;
import io.tailblame.server.status.Notice;
import io.tailblame.server.status.Notice.Level;
import io.tailblame.server.status.Verdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * When each notice and alarm began and ended. One that comes and goes is one entry, in the words of
 * its worst moment. Not thread-safe.
 */
final class Timeline {
  private static final int MAX_ENTRIES = 200;
  private static final double MAX_GAP_SECONDS = 10;

  /** A status covers five seconds, so a new problem has its true size only after this long. */
  private static final double LOGGED_AFTER_SECONDS = 4.5;

  record Entry(double startSeconds, double endSeconds, Notice notice) {
    boolean isLogged() {
      return notice.level() == Level.EVENT || endSeconds - startSeconds >= LOGGED_AFTER_SECONDS;
    }
  }

  private final Logger log;
  private final Comparator<Entry> leastWorthKeeping;
  private final Map<String, Entry> open = new LinkedHashMap<>();
  private final List<Entry> ended = new ArrayList<>();
  private @Nullable String leader;

  Timeline(Logger log, Comparator<Entry> leastWorthKeeping) {
    this.log = log;
    this.leastWorthKeeping = leastWorthKeeping;
  }

  /** After a gap, nothing says when a new leader took over, unless it is this controller. */
  void add(double seconds, boolean afterGap, FleetStatus status) {
    for (Entry entry : List.copyOf(open.values())) {
      if (seconds - entry.endSeconds() > MAX_GAP_SECONDS) {
        end(entry);
      }
    }
    if (status.leader() != null && !Objects.equals(leader, status.leader())) {
      leader = status.leader();
      String how = afterGap && !status.leads() ? " leads" : " took the lead";
      addEvent(seconds, controller(leader) + how);
    }
    if (status.verdict().isAlarm()) {
      double size =
          status.verdict() == Verdict.FAILING
              ? status.failedPagesPerSecond() / status.pagesPerSecond()
              : Objects.requireNonNullElse(status.p99Seconds(), 0.0);
      add(seconds, new Notice(status.verdict().name(), Level.ALARM, null, size, status.headline()));
    }
    status.noticesByServer().forEach(notice -> add(seconds, notice));
  }

  /** Names a controller, whose id may already say what it is. */
  static String controller(String id) {
    return id.startsWith("controller") ? id : "controller " + id;
  }

  /** Adds what happened in a moment. If it happens again, that is another entry. */
  void addEvent(double seconds, String text) {
    add(seconds, new Notice(text, Level.EVENT, null, 0, text));
    end(requireNonNull(open.get(text)));
  }

  private void add(double seconds, Notice notice) {
    Entry last = open.get(notice.topic());
    Entry next =
        last == null
            ? new Entry(seconds, seconds, notice)
            : new Entry(
                last.startSeconds(),
                seconds,
                notice.size() > last.notice().size() ? notice : last.notice());
    open.put(notice.topic(), next);
    if (next.isLogged() && (last == null || !last.isLogged())) {
      (notice.level() == Level.EVENT ? log.atInfo() : log.atWarn())
          .log("{}: {}", notice.level(), next.notice().text());
    }
  }

  private void end(Entry entry) {
    open.remove(entry.notice().topic());
    ended.add(entry);
    if (ended.size() > MAX_ENTRIES) {
      ended.remove(ended.stream().min(leastWorthKeeping).orElseThrow());
    }
    if (entry.isLogged() && entry.notice().level() != Level.EVENT) {
      long lasted = Math.round(entry.endSeconds() - entry.startSeconds());
      log.info("Ended after {} s: {}", lasted, entry.notice().text());
    }
  }

  List<Entry> entries() {
    List<Entry> all = new ArrayList<>(ended);
    all.addAll(open.values());
    return all;
  }
}
