package io.tailblame.sources.timing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.server.EmbeddedServer;
import io.tailblame.sources.testkit.Child;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.exceptions.JedisDataException;

/** The two ways to read a backend through the cache, from one fleet file. */
final class CacheClients {
  final long sidecarPid;

  private final Child sidecar = new Child();
  private final Function<byte[], String> decoder;
  private final BackendCache<String> embedded;

  /** With no feed and no refresh, a key that was last read 2 s ago is a miss. */
  CacheClients(TimedBackend backend, String launcher) throws IOException {
    decoder = backend.decoder();
    Map<String, Object> entry =
        Map.of(
            "name",
            "t",
            "type",
            backend.type(),
            "source",
            backend.source(),
            "feed",
            "none",
            "refresh",
            false);
    Path fleet = sidecar.directory().resolve("fleet.yaml");
    new ObjectMapper()
        .writeValue(
            fleet.toFile(),
            Map.of("cache", "64MB", "deadline", "1.5s", "backends", List.of(entry)));

    List<ProcessHandle> others = ProcessHandle.current().children().toList();
    sidecar.start(List.of(launcher, "server", "" + fleet, "--listen", "" + sidecar.port()));
    sidecarPid =
        ProcessHandle.current()
            .children()
            .filter(child -> !others.contains(child))
            .findFirst()
            .orElseThrow()
            .pid();
    Codec<String> codec = Codec.of(text -> text.getBytes(UTF_8), decoder);
    embedded = EmbeddedServer.builder(fleet, "app").open().cache().existingBackend("t", codec);
  }

  TimedClient fromJava() {
    return keys -> {
      Map<String, String> texts = embedded.getAll(keys);
      return keys.stream().map(texts::get).toList();
    };
  }

  TimedClient throughSidecar() {
    Jedis client = new Jedis("127.0.0.1", sidecar.port(), 30_000);
    return keys -> {
      byte[][] names =
          keys.stream().map(key -> ("t:" + key).getBytes(UTF_8)).toArray(byte[][]::new);
      List<String> texts = new ArrayList<>();
      for (Object value : (List<?>) client.sendCommand(Protocol.Command.MGET, names)) {
        if (value instanceof JedisDataException failure) {
          throw failure;
        }
        texts.add(decoder.apply((byte[]) value));
      }
      return texts;
    };
  }
}
