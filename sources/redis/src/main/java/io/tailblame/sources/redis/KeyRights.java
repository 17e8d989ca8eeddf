package io.tailblame.sources.redis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.tailblame.sources.support.Refusal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.BuilderFactory;
import redis.clients.jedis.Protocol.Command;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.exceptions.JedisRedirectionException;

/**
 * Tells whether an edit of Redis's ACL has taken keys from a feed's user. For one connection.
 *
 * <p>Redis counts the edits, but says neither whose rights they changed nor how. So after an edit
 * the user reads its own rules, with {@code ACL GETUSER}. Trying keys would prove nothing, since
 * patterns can exclude any one key. A user that may not read its rules has no proof.
 *
 * <p>Redis 8.10 names to a user only the keys that it may read at that moment. There the right must
 * also have held between two proofs, which is sure only if a single edit came between them.
 */
final class KeyRights {
  /** Whose entries a round's keys are enough for. */
  enum Coverage {
    EVERY_USER,
    ITS_OWN_USER,
    NOBODY
  }

  /** A right to read every key that starts with some plain text. */
  private static final Pattern READS_FROM = Pattern.compile("(?:%RW?)?~([^*?\\[\\\\]*)\\*");

  /** Like a redirection, these errors come only once Redis has checked the right. */
  private static final Pattern PAST_THE_ACL =
      Pattern.compile("LOADING|CLUSTERDOWN|MASTERDOWN|TRYAGAIN|BUSY");

  private final Subscriber redis;
  private final String user;
  private final String prefix;

  /** Whether the user was proved to read the whole prefix, under the last round's ACL. */
  private boolean readsAll;

  KeyRights(Subscriber redis, @Nullable String user, byte[] prefix) {
    this.redis = redis;
    this.user = requireNonNullElse(user, "default");
    this.prefix = new String(prefix, UTF_8);
  }

  /** Judges the round between two reports. A connection's first round has no earlier report. */
  Coverage judge(@Nullable Statistics last, Statistics now) throws Refusal, InterruptedException {
    long edits = last == null ? 0 : now.aclEdits() - last.aclEdits();
    if (!now.mayHideKeys()) {
      return edits == 0 ? Coverage.EVERY_USER : ownUserIf(provesRight());
    }
    boolean readAll = readsAll;
    if (last == null || edits != 0) {
      readsAll = provesRight() && aclEdits() == now.aclEdits();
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
  private boolean provesRight() throws InterruptedException {
    return rulesAdmitPrefix()
        && mayRun(Command.PTTL, prefix)
        && mayRun(Command.MGET, prefix + UUID.randomUUID());
  }

  /** With selectors, a command that may be run on one key could still be denied on another. */
  private boolean rulesAdmitPrefix() throws InterruptedException {
    Map<String, Object> rules;
    try {
      rules = BuilderFactory.ENCODED_OBJECT_MAP.build(redis.send(Command.ACL, "GETUSER", user));
    } catch (JedisDataException e) {
      return false;
    }
    return rules != null
        && List.of().equals(rules.get("selectors"))
        && rules.get("keys") instanceof String patterns
        && Arrays.stream(patterns.split(" ", -1))
            .map(READS_FROM::matcher)
            .anyMatch(right -> right.matches() && prefix.startsWith(right.group(1)));
  }

  private boolean mayRun(Command command, String key) throws InterruptedException {
    try {
      redis.send(command, key);
      return true;
    } catch (JedisDataException e) {
      return e instanceof JedisRedirectionException
          || PAST_THE_ACL.matcher(String.valueOf(e.getMessage())).lookingAt();
    }
  }
}
