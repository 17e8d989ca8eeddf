package io.tailblame.internal.pack;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.internal.chores.Chores;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Tier;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the form of one backend's values. Any thread may call it.
 *
 * <p>Nothing is packed until the store is {@linkplain Partition#isTight tight}. After that a value
 * is packed as it is fetched, for either of two reasons:
 *
 * <ul>
 *   <li>To save traffic, if it is long and its backend is pooled. A plain entry of that kind is
 *       packed in the background when a peer asks for it.
 *   <li>To save space, during a {@link Shortage}, unless it is {@linkplain FetchCost quicker to
 *       fetch again}. The store's {@linkplain Partition#nextPlain hand} then finds the plain home
 *       entries, for as long as the store stays tight. Both pause while the server is short of
 *       cores, and the hand makes up for that afterwards. While {@link Chores} are shared, the
 *       value is stored plain, and packed in the background.
 * </ul>
 *
 * <p>Now and then, a hit that had to unpack its entry leaves it plain. So an entry is mostly plain
 * if this server's pages read it many times between two visits of a peer or the hand. While cores
 * are short, that happens sooner, and for peers' hits too.
 */
public final class Packer {
  /** A longer value would hold up its source's thread for over half a millisecond. */
  private static final int MAX_AT_ONCE_BYTES = 256 << 10;

  /** Packing an entry again costs what three hits on it do, so this wastes a tenth at worst. */
  private static final int HITS_TO_UNPACK_A_HOME = 32;

  /** A copy is never packed again, but takes more space. */
  private static final int HITS_TO_UNPACK_A_COPY = 8;

  /** While cores are short, time is dearer than space. Storing costs what a hit or two do. */
  private static final int HITS_TO_UNPACK_IN_A_HURRY = 4;

  private static final int MAX_WAITING = 1024;

  private final LearningCompressor compressor;
  private final Repacker repacker;
  private final Partition partition;
  private final BackendRecorder recorder;
  private final Shortage.Witness shortage;
  private final PackingOdds odds = new PackingOdds();
  private final PackingOdds diskOdds = new PackingOdds();
  private final FetchCost fetchCost = new FetchCost();

  /** Keys to pack ahead of the hand. */
  private final Queue<Key> waiting = new LinkedBlockingQueue<>(MAX_WAITING);

  private volatile boolean lasting;
  private volatile boolean pooled;

  /** Races on it are harmless. */
  private long dice;

  public Packer(Repacker repacker, Partition partition, BackendRecorder recorder) {
    this.compressor =
        new LearningCompressor(repacker.compressor, partition, repacker.trainings::add);
    this.repacker = repacker;
    this.partition = partition;
    this.recorder = recorder;
    this.shortage = repacker.shortage.new Witness(recorder, partition);
  }

  /**
   * Says what packing can save.
   *
   * @param lasting whether an entry can be served for over 2 s, and so can make use of more space
   * @param pooled whether values go to peers
   */
  public void describe(boolean lasting, boolean pooled) {
    this.lasting = lasting;
    this.pooled = pooled;
  }

  /** Notes that a fetch's first value has just come. A later one may have waited for packing. */
  public void timeFetch(Value first, long beganNanos) {
    if (!hasRoomToSpare()) {
      fetchCost.fetched(first.sizeBytes(), repacker.scheduler.nanos() - beganNanos);
    }
  }

  /** Returns the form in which to store and send a value that has just been fetched. */
  public Value fetched(Key key, Value plain) {
    if (plain.sizeBytes() < PackingOdds.MIN_BYTES || hasRoomToSpare()) {
      return plain;
    }
    boolean travels = travelsPacked(plain.sizeBytes());
    if (!(travels || needsSpace()) || !odds.worthTrying(plain.sizeBytes())) {
      return plain;
    }
    if (plain.sizeBytes() > MAX_AT_ONCE_BYTES || (!travels && repacker.chores.areShared())) {
      packSoon(key);
      return plain;
    }
    Value packed = tryToPack(plain);
    return packed == null ? plain : packed;
  }

  /** Room that packing has made does not count. */
  private boolean hasRoomToSpare() {
    return !repacker.isShortOfSpace() && !partition.isTight();
  }

  private boolean needsSpace() {
    return repacker.isShortOfSpace() && gainsFromSpace() && !repacker.chores.areCoresShort();
  }

  private boolean gainsFromSpace() {
    return lasting && fetchCost.isDearerThanPacking();
  }

  private boolean travelsPacked(int sizeBytes) {
    return pooled && sizeBytes >= LearningCompressor.SHORT_BYTES;
  }

  void tick() {
    compressor.tick();
    shortage.report(gainsFromSpace());
  }

  /** Notes that a peer was sent a plain entry. */
  public void sentPlain(Key key, int sizeBytes) {
    if (travelsPacked(sizeBytes) && odds.areGood(sizeBytes) && !hasRoomToSpare()) {
      packSoon(key);
    }
  }

  private void packSoon(Key key) {
    waiting.offer(Key.wrap(key.toBytes()));
  }

  private @Nullable Value tryToPack(Value plain) {
    if (compressor.learnsFrom(plain)) {
      return null;
    }
    Value packed = compressor.pack(plain);
    if (packed == null) {
      odds.tried(plain.sizeBytes(), false);
      return null;
    }
    odds.tried(plain.sizeBytes(), true);
    recorder.add(Counter.BYTES_BEFORE_PACKING, plain.sizeBytes());
    recorder.add(Counter.BYTES_AFTER_PACKING, packed.sizeBytes());
    return packed;
  }

  /**
   * Returns the backend's own bytes for a key's value. If the value is damaged, it removes the
   * key's entry and returns null.
   */
  public @Nullable Value plain(Key key, Value value) {
    Value plain = compressor.plain(value);
    if (plain == null) {
      recorder.count(Counter.UNREADABLE_VALUES);
      partition.remove(key);
    }
    return plain;
  }

  /**
   * Returns the form in which to write a value to disk, or null if it is damaged. A dictionary
   * would not outlast a reboot, so a short value is packed by itself.
   */
  public @Nullable Value forDisk(Key key, Value value) {
    Value plain = value.encoding() == ZstdCompressor.ENCODING ? value : plain(key, value);
    if (plain == null
        || plain.encoding() != Value.PLAIN
        || plain.sizeBytes() >= LearningCompressor.SHORT_BYTES
        || repacker.chores.areCoresShort()
        || !diskOdds.worthTrying(plain.sizeBytes())) {
      return plain;
    }
    Value packed = compressor.packAlone(plain);
    diskOdds.tried(plain.sizeBytes(), packed != null);
    return packed == null ? plain : packed;
  }

  /**
   * Unpacks a value from disk that may be short, since memory would have it plain, or packed with
   * the dictionary. Returns null if it is damaged.
   */
  public @Nullable Value fromDisk(Key key, Value value) {
    return value.sizeBytes() < LearningCompressor.SHORT_BYTES / 2 ? plain(key, value) : value;
  }

  /**
   * Returns the {@link #plain} form for a page's hit on a packed entry, which it may leave plain.
   */
  public @Nullable Value hit(Key key, Value packed, Tier tier) {
    Value plain = plain(key, packed);
    if (plain != null && leavesPlain(tier)) {
      recast(key, packed, plain);
    }
    return plain;
  }

  private boolean leavesPlain(Tier tier) {
    if (repacker.chores.areCoresShort()) {
      return oneIn(HITS_TO_UNPACK_IN_A_HURRY);
    }
    return tier == Tier.COPY
        ? oneIn(HITS_TO_UNPACK_A_COPY)
        : oneIn(HITS_TO_UNPACK_A_HOME) && !repacker.isBehind();
  }

  /**
   * Does the same for a peer's hit, which leaves its entry plain only while cores are short.
   *
   * @param later changes the entry once the caller holds no lock
   */
  public @Nullable Value peersHit(Key key, Value packed, Executor later) {
    Value plain = plain(key, packed);
    if (plain != null && repacker.chores.areCoresShort() && oneIn(HITS_TO_UNPACK_IN_A_HURRY)) {
      later.execute(() -> recast(key, packed, plain));
    }
    return plain;
  }

  /** A plain count would keep choosing the same keys of a page that repeats. */
  private boolean oneIn(int count) {
    long roll = dice * 0xD1342543DE82EF95L + 1;
    dice = roll;
    return (roll >>> Integer.SIZE) % count == count - 1;
  }

  /** Packs an entry that is due, and returns how many bytes it worked on, or -1 if none is due. */
  int packNext() {
    Key key = waiting.poll();
    if (key == null && needsSpace() && partition.isTight() && !compressor.isTraining()) {
      key = partition.nextPlain(odds::areGood);
    }
    if (key == null) {
      return -1;
    }
    HeapSink held = new HeapSink();
    if (partition.peek(key, held) == Partition.ABSENT) {
      return 0;
    }
    Value value = held.value();
    if (value.encoding() == Value.PLAIN && odds.worthTrying(value.sizeBytes())) {
      Value packed = tryToPack(value);
      if (packed != null) {
        recast(key, value, packed);
      }
    }
    return value.sizeBytes();
  }

  private void recast(Key key, Value from, Value to) {
    if (partition.recast(key, from, to)) {
      recorder.resized(key.hash(), to.sizeBytes());
    }
  }
}
