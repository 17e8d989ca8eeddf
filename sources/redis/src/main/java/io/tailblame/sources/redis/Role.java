package io.tailblame.sources.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.source.Fault;
import io.tailblame.sources.support.Refusal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks that a server is one whose answers are current. Any user may send it {@code HELLO}. */
final class Role {
  static final String REPLICA = "this Redis is a replica, which may lag; use the primary";

  private Role() {}

  static void requirePrimary(Object helloReply, RedisLogin login) throws Refusal {
    if (helloReply instanceof RuntimeException error) {
      throw Errors.refusalFor(error);
    }
    Map<String, String> fields = new HashMap<>();
    for (Object item : (List<?>) helloReply) {
      if (item instanceof Map.Entry<?, ?> field && field.getValue() instanceof byte[] value) {
        fields.put(new String((byte[]) field.getKey(), UTF_8), new String(value, UTF_8));
      }
    }
    if (!(login.nodeId == null ? "standalone" : "cluster").equals(fields.get("mode"))) {
      throw new Refusal(
          Fault.UNREACHED,
          "this Redis is in "
              + fields.get("mode")
              + " mode; use a standalone one, or set cluster: true for a cluster");
    }
    if (!"master".equals(fields.get("role"))) {
      throw new Refusal(Fault.UNREACHED, REPLICA);
    }
  }
}
