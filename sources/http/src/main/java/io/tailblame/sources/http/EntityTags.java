package io.tailblame.sources.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.time.Clock;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@code ETag} of each value that was lately fetched, so that its next fetch can ask only
 * whether it has changed. Any thread may call it.
 *
 * <p>The user has stated that a tag never stands for two values. Two checks limit the harm if that
 * is wrong. The tag of a value modified in the last 2 s is not used, since nginx makes tags from
 * whole seconds. And each value is fetched whole once a minute: if its bytes have changed and its
 * tag has not, no tag is used again.
 */
final class EntityTags {
  private static final Logger LOG = LoggerFactory.getLogger(EntityTags.class);

  /**
   * Each key has one slot, which it shares with others. All backends' tags take up to 7 MB
   * together.
   */
  private static final AtomicReferenceArray<@Nullable Tagged> OF_PROCESS =
      new AtomicReferenceArray<>(1 << 15);

  private static final Pattern FORM = Pattern.compile("(W/)?\"[\\x21\\x23-\\x7e]{1,100}\"");
  private static final long SETTLED_MILLIS = 2000;
  private static final long USE_FOR_NANOS = SECONDS.toNanos(60);

  /** A key's tag, and the hash of the bytes that came with it. */
  record Tagged(long keyHash, String tag, long valueHash, long fetchedNanos) {
    /** Returns whether these are those bytes. A peer may since have sent others. */
    boolean describes(Value value) {
      return value.found() && hash(value.bytes()) == valueHash;
    }
  }

  private final String service;
  private final Clock clock;
  private final AtomicReferenceArray<@Nullable Tagged> slots;
  private final long salt = ThreadLocalRandom.current().nextLong();
  private volatile boolean inUse;

  EntityTags(String service, boolean inUse, Clock clock) {
    this(service, inUse, clock, OF_PROCESS);
  }

  EntityTags(
      String service, boolean inUse, Clock clock, AtomicReferenceArray<@Nullable Tagged> slots) {
    this.service = service;
    this.inUse = inUse;
    this.clock = clock;
    this.slots = slots;
  }

  /** Returns the tag to send for a key, or null to fetch it whole. */
  @Nullable Tagged find(Key key) {
    Tagged known = inUse ? last(key) : null;
    return known != null && clock.nanos() - known.fetchedNanos() < USE_FOR_NANOS ? known : null;
  }

  /** Returns a response's tag, if it is one to use. */
  @Nullable String usableIn(HttpHeaders headers) {
    String tag = inUse ? headers.get(HttpHeaderNames.ETAG) : null;
    if (tag == null || !FORM.matcher(tag).matches()) {
      return null;
    }
    return !headers.contains(HttpHeaderNames.LAST_MODIFIED) || hasSettled(headers) ? tag : null;
  }

  private static boolean hasSettled(HttpHeaders headers) {
    long sentMillis = Protocol.millisIn(headers, HttpHeaderNames.DATE, 0);
    long modifiedMillis = Protocol.millisIn(headers, HttpHeaderNames.LAST_MODIFIED, sentMillis);
    return sentMillis - modifiedMillis >= SETTLED_MILLIS;
  }

  /** Notes a value that came whole. */
  void remember(Key key, String tag, byte[] value) {
    Tagged known = last(key);
    Tagged fresh = new Tagged(ownHash(key), tag, hash(value), clock.nanos());
    if (known != null && known.tag().equals(tag) && known.valueHash() != fresh.valueHash()) {
      inUse = false;
      LOG.warn(
          "{} gave two values of one key the same ETag, so every value is now fetched whole."
              + " Make the tag change with the value, or turn etags off",
          service);
    }
    slots.set(slot(key), fresh);
  }

  private @Nullable Tagged last(Key key) {
    Tagged known = slots.get(slot(key));
    return known != null && known.keyHash() == ownHash(key) ? known : null;
  }

  private long ownHash(Key key) {
    return key.hash() ^ salt;
  }

  private int slot(Key key) {
    return Math.floorMod(ownHash(key), slots.length());
  }

  private static long hash(byte[] bytes) {
    return Key.wrap(bytes).hash();
  }
}
