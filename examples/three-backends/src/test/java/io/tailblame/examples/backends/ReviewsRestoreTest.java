package io.tailblame.examples.backends;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.source.Position;
import io.tailblame.sources.http.HttpBackend;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.testkit.Child;
import io.tailblame.sources.testkit.FeedReader;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The example service's database is restored from a backup, so its offsets are used again. */
class ReviewsRestoreTest {
  private static final String COPY =
      "import sqlite3, sys; sqlite3.connect(sys.argv[1]).backup(sqlite3.connect(sys.argv[2]))";

  @AutoClose private final Child reviews = new Child();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReaderStartsAfreshEvenIfTheLogHasGrownPastIt(boolean restarted) throws Exception {
    String script = Path.of("reviews.py").toAbsolutePath().toString();
    reviews.start(List.of("python3", script, "" + reviews.port(), "reviews.db"));
    String url = "http://127.0.0.1:" + reviews.port();
    copy("reviews.db", "backup.db");
    write("lost");
    Position before;
    try (OpenFeed feed = openFeed(url)) {
      before = FeedReader.caughtUp(feed).position();
    }

    copy("backup.db", "reviews.db");
    if (restarted) {
      reviews.restart();
    }
    write("a");
    write("b");

    try (OpenFeed feed = openFeed(url)) {
      assertThat(new FeedReader(feed, before).catchUp()).contains(FeedReader.EVERYTHING);
    }
  }

  private static OpenFeed openFeed(String url) {
    return HttpBackend.at(url + "/reviews/{key}").feedUrl(url + "/changes").openFeed();
  }

  private void write(String key) throws Exception {
    Writer.toHttp(reviews.port()).write(key, "v");
  }

  private void copy(String from, String to) throws Exception {
    ProcessBuilder copy = new ProcessBuilder("python3", "-c", COPY, from, to);
    assertThat(copy.directory(reviews.directory().toFile()).start().waitFor()).isZero();
  }
}
