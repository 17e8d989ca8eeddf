package io.tailblame.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tailblame.Codec;
import io.tailblame.server.Daemon.Running;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A plugged-in source gets the same precautions as one that an app builds in code. */
class CarelessPluginTest {
  @TempDir Path directory;
  @AutoClose private final Resources running = new Resources();

  @Test
  void serversWhoseSourcesNameNoDatasetNeverServeEachOthersValues() throws IOException {
    Running controller = start(new ControllerCommand(), file("c", ""), "--http=0");
    String fleet = "controllers: [%s]\n".formatted(controller.address());
    EmbeddedServer left = open("left", fleet);
    EmbeddedServer right = open("right", fleet);
    await().until(() -> left.peerBytesSent() > 0 && right.peerBytesSent() > 0);

    assertThat(read(left, "before")).allMatch(value -> value.startsWith("left"));

    file("left", fleet + "deadline: 1s\n");
    file("right", fleet + "deadline: 1s\n");
    await().until(() -> Stream.of(left, right).allMatch(CarelessPluginTest::waitsASecond));

    assertThat(read(left, "after an edit")).allMatch(value -> value.startsWith("left"));
  }

  @Test
  void aServerCallsASourceAndFeedThatMayBlockOnLoaderThreads() throws IOException {
    assertThat(read(open("app", ""), "key")).containsOnly("app on tailblame-loader");
    assertThat(feedThread("app")).isEqualTo("tailblame-loader");
  }

  @Test
  void aRelayCallsAFeedThatMayBlockOnALoaderThread() throws IOException {
    start(new RelayCommand(), file("relay", "relays: [1]\n"), "--id=relay");

    assertThat(feedThread("relay")).isEqualTo("tailblame-loader");
  }

  private static String feedThread(String process) {
    return await().until(() -> CarelessType.FEED_THREADS.get(process), Objects::nonNull);
  }

  private static boolean waitsASecond(EmbeddedServer server) {
    return server.cache().engine().backend("a").settings().deadlineNanos() == SECONDS.toNanos(1);
  }

  private static Collection<String> read(EmbeddedServer server, String prefix) {
    List<String> keys = IntStream.range(0, 40).mapToObj(number -> prefix + number).toList();
    return server.cache().existingBackend("a", Codec.utf8()).getAll(keys).values();
  }

  private EmbeddedServer open(String label, String more) throws IOException {
    return running.own(EmbeddedServer.builder(file(label, more), label).open());
  }

  private Path file(String label, String more) throws IOException {
    String fleet = "cache: 16MB\nbackends: [{name: a, type: careless, source: {label: %s}}]\n";
    return Files.writeString(directory.resolve(label + ".yaml"), more + fleet.formatted(label));
  }

  private Running start(Daemon command, Path file, String flag) {
    Main.configure(new CommandLine(command)).parseArgs(file.toString(), "--listen=0", flag);
    return running.own(command.open());
  }
}
