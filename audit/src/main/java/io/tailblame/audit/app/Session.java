package io.tailblame.audit.app;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.Page;
import io.tailblame.Part;
import io.tailblame.Tailblame;
import io.tailblame.engine.LookupException;
import io.tailblame.internal.stats.Counter;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.util.RedisInputStream;

/**
 * Turns one client's commands into calls of the Java API, so that the audit can treat the app as it
 * does a sidecar. One thread starts pages and another waits for them, in order.
 */
final class Session implements Runnable {
  private interface Reply {
    void write() throws IOException;
  }

  private static final ObjectMapper JSON = new ObjectMapper();

  private final Tailblame cache;
  private final Socket socket;
  private final OutputStream out;
  private final ExecutorService replier = Executors.newSingleThreadExecutor();
  private final Map<String, BackendCache<byte[]>> backends = new HashMap<>();

  Session(Tailblame cache, Socket socket) throws IOException {
    this.cache = cache;
    this.socket = socket;
    socket.setTcpNoDelay(true);
    out = new BufferedOutputStream(socket.getOutputStream(), 64 << 10);
  }

  @Override
  public void run() {
    try (socket) {
      var in = new RedisInputStream(socket.getInputStream());
      while (true) {
        List<String> words =
            ((List<?>) Protocol.read(in, null))
                .stream().map(word -> new String((byte[]) word, UTF_8)).toList();
        Reply reply = start(words.get(0), words.subList(1, words.size()));
        replier.execute(() -> send(reply));
      }
    } catch (IOException | JedisConnectionException expected) {
      // The client has gone.
    } finally {
      replier.shutdown();
    }
  }

  private void send(Reply reply) {
    try {
      reply.write();
      out.flush();
    } catch (IOException expected) {
      // The reading thread finds that out too.
    }
  }

  private Reply start(String command, List<String> keys) {
    return switch (command) {
      case "GET", "MGET", "TB.FRESH" -> page(keys, command);
      case "TB.DROP" -> {
        keys.forEach(key -> backend(key).invalidate(rank(key)));
        yield () -> line("+OK");
      }
      case "INFO" -> () -> bulk(info().getBytes(UTF_8));
      case "HELLO" -> () -> line("*2\r\n$5\r\nproto\r\n:" + keys.get(0));
      default -> () -> line("+OK");
    };
  }

  /** A fresh read has no parts in the Java API, so a page that names a kind is never one. */
  private Reply page(List<String> words, String command) {
    boolean named = words.get(0).startsWith("@");
    Page page = named ? cache.openPage(words.get(0).substring(1)) : cache.openPage();
    List<String> keys = words.subList(named ? 1 : 0, words.size());
    List<CompletableFuture<Part<byte[]>>> lookups =
        keys.stream().map(key -> lookUp(page, key, command.equals("TB.FRESH"), named)).toList();
    return () -> {
      try (page) {
        line("*" + words.size());
        if (named) {
          listLeftOut(keys, lookups);
        }
        for (var lookup : lookups) {
          answer(lookup);
        }
      }
    };
  }

  private CompletableFuture<Part<byte[]>> lookUp(
      Page page, String key, boolean fresh, boolean asPart) {
    if (asPart) {
      return page.getPart(backend(key), rank(key));
    }
    return (fresh ? page.getFresh(backend(key), rank(key)) : page.get(backend(key), rank(key)))
        .thenApply(value -> new Part<>(value, false));
  }

  private void listLeftOut(List<String> keys, List<CompletableFuture<Part<byte[]>>> lookups)
      throws IOException {
    Map<Integer, String> leftOut = new HashMap<>();
    for (int i = 0; i < keys.size(); i++) {
      if (lookups.get(i).thenApply(Part::isLeftOut).exceptionally(failure -> false).join()) {
        leftOut.put(i + 1, keys.get(i));
      }
    }
    if (leftOut.isEmpty()) {
      line("$-1");
    } else {
      bulk(JSON.writeValueAsBytes(leftOut));
    }
  }

  private void answer(CompletableFuture<Part<byte[]>> lookup) throws IOException {
    try {
      Optional<byte[]> value = lookup.join().value();
      if (value.isPresent()) {
        bulk(value.get());
      } else {
        line("$-1");
      }
    } catch (CompletionException e) {
      line("-" + code(e.getCause()) + " " + String.valueOf(e.getCause()).replaceAll("\\s", " "));
    }
  }

  /** The word with which a sidecar's error would begin, where the judge tells it from others. */
  private static String code(@Nullable Throwable failure) {
    if (!(failure instanceof LookupException cause)) {
      return "ERR";
    }
    return switch (cause.kind()) {
      case DEADLINE -> "TIMEOUT";
      case OVERLOADED -> "OVERLOADED";
      default -> "ERR";
    };
  }

  /** Takes all the figures at one instant, which the meters do not. */
  private String info() {
    var version = cache.engine().policy().version();
    var now = cache.engine().measure();
    var info =
        new StringBuilder(
            "policy_version:%d/%s/%s\ncapacity_bytes:%d\n"
                .formatted(
                    version.counter(),
                    version.controller(),
                    version.incarnation(),
                    now.capacityBytes()));
    now.backends()
        .forEach(
            (name, backend) ->
                info.append(
                    "backend_%s:target_bytes=%d,held_bytes=%d,hits=%d,fetches=%d\n"
                        .formatted(
                            name,
                            backend.usage().targetBytes(),
                            backend.usage().heldBytes(),
                            backend.count(Counter.HITS),
                            backend.count(Counter.FETCHES))));
    return info.toString();
  }

  private BackendCache<byte[]> backend(String key) {
    return backends.computeIfAbsent(
        key.substring(0, key.indexOf(':')), name -> cache.existingBackend(name, Codec.bytes()));
  }

  private static String rank(String key) {
    return key.substring(key.indexOf(':') + 1);
  }

  private void bulk(byte[] bytes) throws IOException {
    line("$" + bytes.length);
    out.write(bytes);
    line("");
  }

  private void line(String text) throws IOException {
    out.write((text + "\r\n").getBytes(UTF_8));
  }
}
