package io.tailblame.sources.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.sources.support.Refusal;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Protocol.Command;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.exceptions.JedisRedirectionException;

/**
 * Tells whether an edit of Redis's ACL has taken keys from a feed's user. For one connection.
 *
 * <p>Redis counts the edits, but says neither whose rights they changed nor how. So after an edit
 * the user tries two keys: the bare prefix, and the prefix with a random tail. A pattern that
 * admits the bare prefix and ends in {@code *} admits every key of the backend.
 *
 * <p>Redis 8.10 names to a user only the keys that it may read at that moment. There the right must
 * also have held between two tries, which is sure only if a single edit came between them.
 */
final class KeyRights {
  /** Whose entries a round's keys are enough for. */
  enum Coverage {
    EVERY_USER,
    ITS_OWN_USER,
    NOBODY
  }

  private final Subscriber redis;
  private final String prefix;

  /** Whether the user was seen to read the whole prefix, under the last round's ACL. */
  private boolean readsAll;

  KeyRights(Subscriber redis, byte[] prefix) {
    this.redis = redis;
    this.prefix = new String(prefix, UTF_8);
  }

  /** Judges the round between two reports. A connection's first round has no earlier report. */
  Coverage judge(@Nullable Statistics last, Statistics now) throws Refusal, InterruptedException {
    long edits = last == null ? 0 : now.aclEdits() - last.aclEdits();
    if (!now.mayHideKeys()) {
      return edits == 0 ? Coverage.EVERY_USER : ownUserIf(tryKeys());
    }
    boolean readAll = readsAll;
    if (last == null || edits != 0) {
      readsAll = tryKeys() && aclEdits() == now.aclEdits();
    }
    if (edits == 0) {
      return readsAll ? Coverage.EVERY_USER : Coverage.ITS_OWN_USER;
    }
    return ownUserIf(edits == 1 && readAll && readsAll);
  }

  private static Coverage ownUserIf(boolean proved) {
    return proved ? Coverage.ITS_OWN_USER : Coverage.NOBODY;
  }

  private long aclEdits() throws Refusal, InterruptedException {
    byte[] info = (byte[]) redis.send(Command.INFO, "server", "stats", "commandstats");
    return Statistics.in(new String(info, UTF_8)).aclEdits();
  }

  /** The bare prefix may be a key that exists, so its value is not asked for. */
  private boolean tryKeys() throws InterruptedException {
    return mayRun(Command.PTTL, prefix) && mayRun(Command.MGET, prefix + UUID.randomUUID());
  }

  private boolean mayRun(Command command, String key) throws InterruptedException {
    try {
      redis.send(command, key);
      return true;
    } catch (JedisRedirectionException e) {
      return true; // A cluster's node checks the right before it looks for the key's slot.
    } catch (JedisDataException e) {
      return false;
    }
  }
}
