package outside;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.Tailblame;
import io.tailblame.data.Key;
import io.tailblame.source.ChangeLog;
import io.tailblame.sources.http.ChangeEndpoint;
import jakarta.servlet.http.HttpServletResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.cache.annotation.CacheEvict;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** Reads a backend of each kind from the fleet file, and one through its own loader. */
@SpringBootApplication
@EnableCaching
@RestController
public class App {
  private final JdbcTemplate database;
  private final List<BackendCache<String>> backends;
  private final ChangeLog noteChanges = ChangeLog.origin().asSoleWriter();
  private final ChangeEndpoint reviewChanges = new ChangeEndpoint();
  private volatile String review = "old";

  App(Tailblame cache, JdbcTemplate database) {
    this.database = database;
    Codec<String> codec = Codec.of(text -> text.getBytes(UTF_8), App::decode);
    backends =
        List.of(
            cache.existingBackend("catalog", codec),
            cache.existingBackend("stock", codec),
            cache.existingBackend("reviews", codec),
            cache
                .backend("notes", codec)
                .feed(noteChanges)
                .deadline(Duration.ofMillis(1500))
                .build(key -> database.queryForObject("SELECT note FROM notes", String.class)));
  }

  /** Finds a class of the app's as serializers do, which in a Boot jar needs its class loader. */
  private static String decode(byte[] bytes) {
    try {
      Thread.currentThread().getContextClassLoader().loadClass(App.class.getName());
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(e);
    }
    return new String(bytes, UTF_8);
  }

  @GetMapping("/page")
  public String page() {
    var lookups =
        backends.stream().map(from -> from.getAsync("1").thenApply(Optional::orElseThrow)).toList();
    return String.join(" ", lookups.stream().map(lookup -> lookup.join()).toList());
  }

  /** Asks for enough keys that some have their home on another server. */
  @GetMapping("/missing")
  public String missing() {
    List<String> keys = Stream.iterate(2, key -> key + 1).limit(50).map(String::valueOf).toList();
    return backends.get(1).getAll(keys).toString();
  }

  /** A note, and when it was read. */
  public record Note(String text, long readNanos) {}

  @Cacheable(cacheNames = "annotated", key = "1")
  public Note note() {
    return new Note(
        database.queryForObject("SELECT note FROM notes", String.class), System.nanoTime());
  }

  /** Announces a change long before its commit, while another request reads the old row. */
  @Transactional
  @CacheEvict(cacheNames = "annotated", key = "1")
  public void writeNote(String note, Runnable meanwhile) {
    database.update("UPDATE notes SET note = ?", note);
    noteChanges.append(Key.of("1"));
    meanwhile.run();
  }

  public void writeReview(String text) {
    review = text;
    reviewChanges.changed("1");
  }

  @GetMapping("/reviews/{id}")
  public String review(@PathVariable String id, HttpServletResponse response) {
    reviewChanges.headersFor(id).forEach(response::setHeader);
    return review;
  }

  @GetMapping(value = "/changes", produces = "text/plain")
  public String changes(@RequestParam(required = false) String since) {
    return reviewChanges.reply(since);
  }
}
