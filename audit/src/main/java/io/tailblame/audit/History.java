package io.tailblame.audit;

import java.util.AbstractList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/**
 * What happened, in milliseconds on this process's one clock. Any thread may add to it. It is
 * judged once they have all stopped, and grows with the run, whose length is limited.
 */
public final class History {
  private static final long START_NANOS = System.nanoTime();

  public final Collection<Write> writes = new ConcurrentLinkedQueue<>();
  public final Collection<Page> pages = new ConcurrentLinkedQueue<>();
  public final Collection<Fetch> fetches = new ConcurrentLinkedQueue<>();
  final Collection<Info> infos = new ConcurrentLinkedQueue<>();
  public final Collection<Fault> faults = new ConcurrentLinkedQueue<>();
  public final Collection<Reread> rereads = new ConcurrentLinkedQueue<>();
  public final Collection<Reread> revivals = new ConcurrentLinkedQueue<>();
  public final Collection<Reread> handovers = new ConcurrentLinkedQueue<>();
  public final Collection<Attachment> attachments = new ConcurrentLinkedQueue<>();
  public final Collection<Traffic> traffic = new ConcurrentLinkedQueue<>();
  public final Collection<Herd> herds = new ConcurrentLinkedQueue<>();
  public final Collection<Shortage> shortages = new ConcurrentLinkedQueue<>();
  public final Collection<Pileup> pileups = new ConcurrentLinkedQueue<>();
  public final Collection<Fence> fences = new ConcurrentLinkedQueue<>();
  final Collection<Footprint> footprints = new ConcurrentLinkedQueue<>();
  public final Collection<Budget> budgets = new ConcurrentLinkedQueue<>();
  public final Collection<Admission> admissions = new ConcurrentLinkedQueue<>();
  public final Collection<Relink> relinks = new ConcurrentLinkedQueue<>();

  /** Keys with changes that no feed named, and that were dropped. */
  public final Set<Key> omitted = ConcurrentHashMap.newKeySet();

  /** These excuse nothing, but show when promise 5's assumption of 250 ms was in doubt. */
  final Collection<Lag> lags = new ConcurrentLinkedQueue<>();

  void noteLag(Lag lag) {
    if (lag.millis() > Lag.NOTED_MS) {
      lags.add(lag);
    }
  }

  public static double now() {
    return (System.nanoTime() - START_NANOS) / 1e6;
  }

  /**
   * The writes of one key never overlap. Their versions count up from 1, but a restore writes an
   * old one.
   */
  public record Write(Key key, int version, double sent, double acknowledged) {}

  public enum Read {
    PLAIN,
    PIPELINED,
    SKIPPING,
    AFTER_DROP,
    FINAL
  }

  /** One GET, MGET or TB.FRESH. {@code error} is the first that it gave, or empty. */
  public record Page(
      String server,
      Read read,
      Kind kind,
      double sent,
      double arrived,
      List<Answer> answers,
      String error) {
    public Page {
      answers = new Packed(answers);
    }

    /** It has just arrived. */
    Page(String server, Read read, Kind kind, double sent, Supplier<Reply> reply) {
      this(server, read, kind, sent, now(), reply.get());
    }

    private Page(String server, Read read, Kind kind, double sent, double arrived, Reply reply) {
      this(server, read, kind, sent, arrived, reply.answers(), reply.error());
    }

    public double tookMs() {
      return arrived - sent;
    }

    /** Whether the server said anything of its keys. */
    boolean isAnswered() {
      int first = answers.get(0).version();
      return first != Answer.LOST && first != Answer.REFUSED && first != Answer.GARBLED;
    }

    public String brief() {
      return "%s %s %s %.1f..%.1f %s".formatted(server, read, kind, sent, arrived, error);
    }
  }

  /** Pages that differed only in their kinds, and were more than could be served. */
  public record Shortage(String what, Collection<Page> pages) {}

  /** Millions of answers as objects would take the collector so long that the load stalled. */
  private static final class Packed extends AbstractList<Answer> {
    private final int[] triples;

    Packed(List<Answer> answers) {
      triples = new int[3 * answers.size()];
      int at = 0;
      for (Answer answer : answers) {
        triples[at++] = Backend.ALL.indexOf(answer.key().backend());
        triples[at++] = answer.key().rank();
        triples[at++] = answer.version();
      }
    }

    @Override
    public Answer get(int index) {
      int at = 3 * index;
      return new Answer(new Key(Backend.ALL.get(triples[at]), triples[at + 1]), triples[at + 2]);
    }

    @Override
    public int size() {
      return triples.length / 3;
    }
  }

  /** A version, or one of the constants. */
  public record Answer(Key key, int version) {
    public static final int NIL = -1;
    static final int WRONG = -2;
    public static final int TIMEOUT = -3;

    static final int OVERLOADED = -4;

    /** Any other error. */
    static final int ERROR = -5;

    /** The connection broke, or nothing came back. */
    static final int LOST = -6;

    /** The server answered the client's greeting with an error. */
    static final int REFUSED = -7;

    /** The reply was not of the form that the manual gives. */
    static final int GARBLED = -8;

    /** The reply said that the page does without this key. */
    public static final int LEFT_OUT = -9;

    static int failure(String error) {
      if (error.startsWith("TIMEOUT")) {
        return TIMEOUT;
      }
      return error.startsWith("OVERLOADED") ? OVERLOADED : ERROR;
    }

    public boolean failed() {
      return version <= TIMEOUT && version != LEFT_OUT;
    }
  }

  /** A key that an HTTP backend was asked for by one process, until it answered or gave up. */
  public record Fetch(String process, Key key, double arrived, double ended) {
    public String server() {
      return process.substring(0, process.indexOf('.'));
    }
  }

  /** The time that one of the audit's own services took to date a fetch that had reached it. */
  record Lag(Backend backend, double noticed, double dated) {
    static final double NOTED_MS = 100;

    double millis() {
      return dated - noticed;
    }
  }

  /** Those servers were all asked at once for those keys, which none of them held. */
  public record Herd(List<String> members, List<Key> keys, double from, double to) {}

  /** How many queries for a key a database found waiting, when one server had been asked for it. */
  public record Pileup(Key key, boolean pooled, long queries) {}

  public record Info(
      String server,
      double arrived,
      String policy,
      long capacityBytes,
      long shedPages,
      Map<String, Use> uses) {
    public long counter() {
      return Long.parseLong("0" + policy.replaceFirst("\\D.*", ""));
    }

    boolean isFrom(String controller) {
      return policy.contains("/" + controller + "/");
    }

    public double targetPercent(Backend backend) {
      return 100.0 * Objects.requireNonNull(uses.get(backend.label)).targetBytes() / capacityBytes;
    }
  }

  public record Use(long targetBytes, long heldBytes, long hits, long fetches) {}

  public record Bounds(Backend floored, int floorPercent, Backend capped, int ceilingPercent) {
    private static final double ROUNDING_PERCENT = 0.01;

    public boolean hold(Info info) {
      return info.targetPercent(floored) >= floorPercent - ROUNDING_PERCENT
          && info.targetPercent(capped) <= ceilingPercent + ROUNDING_PERCENT;
    }
  }

  /** A span by which those bounds had been reached, or should have been. */
  public record Fence(Bounds bounds, double from, double to) {}

  /**
   * What became of cached keys that one server was asked for again after over 2 s. {@code held} and
   * {@code hits} are its own hits before and after, and {@code fetched} counts its peers' fetches
   * too.
   */
  public record Reread(
      String server,
      Backend backend,
      String after,
      int keys,
      long held,
      long hits,
      long fetched,
      long expired) {}

  /** How many entries of one backend a server had from its last process. */
  public record Attachment(String server, Restart restart, double at, long entries) {}

  /** The bytes that each server's peer port carried in a second, in a large and busy cell. */
  public record Traffic(double at, List<Long> bytes) {
    public long most() {
      return Collections.max(bytes);
    }
  }

  /** Whether a client or a server was given something, and whether it should have been. */
  public record Admission(String who, String to, boolean welcome, boolean admitted) {}

  /** A link's connections a while after a restart, and how many had ended meanwhile. */
  public record Relink(String link, String after, int open, int closed) {}

  /** Fetches a second, as a controller showed them. */
  public record Budget(String controller, double arrived, Map<Backend, Double> budgets) {}

  /** The most memory that a server's process had. */
  record Footprint(String server, long capacityBytes, long peakBytes) {}

  /** What a fault excuses, or what it calls for. */
  public enum Effect {
    /** The target server cannot answer. */
    SERVER_DOWN,
    /** The target server's state directory is gone, and it cannot answer. */
    DISK_LOST,
    /** The target server cannot reach its controllers. */
    UNHEARD,
    /** The target server may reach nothing but its clients. It must still answer them in time. */
    ISOLATED,
    /** The target server is asked for more than it can fetch. It must still answer in time. */
    SURGE,
    /** The target backend cannot answer in time. */
    BACKEND_DOWN,
    /** The target backend's feed omits changes, and has yet to be caught. */
    FEED_OMITS,
    /** The target backend's feed is well, so a longer bound excuses nothing that it names. */
    FEED_WELL,
    /** The target server cannot reach its relays, so it may use a longer bound. */
    FEED_CUT,
    /** The target server cannot hear of drops. */
    UNTOLD,
    /** The target was the leading controller, and the other is well. */
    LEADER_DOWN,
    /** From its end, the target server must fetch nothing that nobody asked for. */
    REFRESH_OFF,
    /** From its start, it may again. */
    REFRESH_ON,
    /**
     * The target server runs the release that is being upgraded from. It excuses only errors in
     * place, which were that release's default.
     */
    OLD_RELEASE,
    NONE
  }

  public record Fault(String target, String what, Effect effect, double from, double to) {
    boolean overlaps(double start, double end) {
      return from <= end && to >= start;
    }

    @Override
    public String toString() {
      return "%s %s %.0f..%.0f".formatted(target, what, from, to);
    }
  }
}
