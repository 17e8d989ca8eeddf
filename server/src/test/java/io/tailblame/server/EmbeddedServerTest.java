package io.tailblame.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.Page;
import io.tailblame.PageKind;
import io.tailblame.Tailblame;
import io.tailblame.engine.LookupException;
import io.tailblame.policy.Policy;
import io.tailblame.server.Daemon.Running;
import io.tailblame.server.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A server inside an app, beside a relay, a controller and a sidecar that read the same file. */
class EmbeddedServerTest {
  @TempDir Path directory;
  private final Resources running = new Resources();

  @AfterEach
  void stop() {
    running.close();
  }

  @Test
  void takesItsBackendsFeedsPoliciesAndPeersFromTheFile() throws Exception {
    Shelf shelf = ShelfType.shelf(directory + "a");
    shelf.put("1", "old");
    write(backend("a") + "relays: [1]\n");
    Running relay = start(new RelayCommand(), "relay");
    Running controller = start(new ControllerCommand(), "controller", "--http=0");
    write(
        backend("a")
            + "relays: [%s]\ncontrollers: [%s]\n".formatted(relay.address(), controller.address()));
    start(new ServerCommand(), "sidecar");

    EmbeddedServer server =
        running.own(EmbeddedServer.builder(file(), "app").stateDirectory(directory).open());
    BackendCache<String> a = server.cache().existingBackend("a", Codec.utf8());

    eventually(() -> !server.cache().engine().policy().equals(Policy.INITIAL));
    eventually(() -> server.peerBytesSent() > 0);
    eventually(
        () -> {
          assertThat(a.get("1")).contains("old");
          int fetches = shelf.fetches.get();
          Thread.sleep(2100);
          return a.get("1").isPresent() && shelf.fetches.get() == fetches;
        });
    shelf.put("1", "new");
    Thread.sleep(2000);
    assertThat(a.get("1")).contains("new");
    assertThat(directory.resolve("policy")).exists();
  }

  @Test
  void poolsOnlyWithTheServersOfItsZone() throws Exception {
    ShelfType.shelf(directory + "a");
    write(backend("a"));
    Running controller = start(new ControllerCommand(), "controller", "--http=0");
    write(backend("a") + "zone: east\ncontrollers: [%s]\n".formatted(controller.address()));
    start(new ServerCommand(), "by-flag", "--zone=west");
    EmbeddedServer byFile = running.own(EmbeddedServer.builder(file(), "by-file").open());
    EmbeddedServer byCall =
        running.own(EmbeddedServer.builder(file(), "by-call").zone("west").open());

    eventually(() -> byCall.peerBytesSent() > byCall.zoneBytesSent());
    eventually(() -> byFile.zoneBytesSent() > 0);
    eventually(() -> byFile.zoneBytesSent() == byFile.peerBytesSent());
    assertThatThrownBy(() -> EmbeddedServer.builder(file(), "app").zone("a b").open())
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith("cannot use the zone 'a b'");
  }

  @Test
  void followsEditsAndLeavesTheAppsOwnBackendsAlone() throws Exception {
    ShelfType.shelf(directory + "a").put("1", "one");
    write(backend("a"));
    EmbeddedServer server = running.own(EmbeddedServer.builder(file(), "app").open());
    BackendCache<String> a = server.cache().existingBackend("a", Codec.utf8());
    BackendCache<String> own = server.cache().backend("own", Codec.utf8()).build(key -> key);

    write(backend("b"));
    eventually(() -> server.cache().engine().backend("a") == null);
    assertThatThrownBy(() -> a.get("1")).isInstanceOf(LookupException.class);
    write(backend("a"));
    eventually(() -> a.get("1").equals(Optional.of("one")));

    assertThat(own.get("k")).contains("k");
  }

  @Test
  void takesItsKindsOfPageFromTheFileAndFromEachEdit() throws Exception {
    write(backend("a") + "pages: [{name: product}]\n");
    EmbeddedServer server = running.own(EmbeddedServer.builder(file(), "app").open());
    assertThat(server.cache().engine().pageKinds().named("product")).isNotNull();

    write(backend("a") + "pages: [{name: checkout}]\n");
    eventually(() -> server.cache().engine().pageKinds().main().name().equals("checkout"));
  }

  @Test
  void kindsThatAreDeclaredInCodeOutlastEditsAndMayDoWithoutTheAppsOwnBackends() throws Exception {
    write(backend("a") + "pages: [{name: product}, {name: search}]\n");
    Tailblame cache = running.own(EmbeddedServer.builder(file(), "app").open()).cache();
    var hung = cache.backend("own", Codec.utf8()).buildAsync(keys -> new CompletableFuture<>());
    PageKind product = PageKind.of("product", Duration.ofMillis(150));
    cache.setPageKinds(List.of(product.optional("own", Duration.ofMillis(5))));
    cache.openPage("search").close();

    write(backend("a") + "pages: [{name: checkout}, {name: product}]\n");
    eventually(
        () -> {
          try (Page first = cache.openPage()) {
            return first.kind().equals("checkout");
          }
        });

    try (Page page = cache.openPage("product")) {
      assertThat(page.getPart(hung, "17").join().isLeftOut()).isTrue();
    }
  }

  /** Returns two apps' backends once they pool. Each loads its app's name, or throws for "bad". */
  private List<BackendCache<String>> twoAppsThatPool() throws IOException {
    ShelfType.shelf(directory + "a");
    write(backend("a"));
    Running controller = start(new ControllerCommand(), "controller", "--http=0");
    write(backend("a") + "controllers: [%s]\n".formatted(controller.address()));
    List<BackendCache<String>> apps = Stream.of("first", "second").map(this::openApp).toList();
    eventually(() -> loadersOfNewKeys(apps.get(0)).contains("second"));
    controller.close(); // No policy may stand in for the file.
    return apps;
  }

  private BackendCache<String> openApp(String name) {
    return running
        .own(EmbeddedServer.builder(file(), name).open())
        .cache()
        .backend("own", Codec.utf8())
        .version("1")
        .deadline(Duration.ofMillis(1500))
        .build(key -> key.startsWith("bad") ? "" + Long.parseLong(key) : name);
  }

  private static Set<String> loadersOfNewKeys(BackendCache<String> own) {
    return Set.copyOf(
        own.getAll(Stream.generate(() -> "k" + UUID.randomUUID()).limit(40).toList()).values());
  }

  @Test
  void turningPoolingOffInTheFileKeepsTheAppsOwnValuesOnTheirServer() throws Exception {
    BackendCache<String> first = twoAppsThatPool().get(0);

    Files.writeString(file(), Files.readString(file()) + "pool: false\n");

    await()
        .atMost(Duration.ofMinutes(1))
        .during(Duration.ofSeconds(2))
        .ignoreException(LookupException.class)
        .until(() -> loadersOfNewKeys(first).equals(Set.of("first")));
  }

  @Test
  void aLoadersExceptionIsTheCauseWhicheverServerIsTheKeysHome() throws Exception {
    BackendCache<String> first = twoAppsThatPool().get(0);

    for (int i = 0; i < 90; i++) {
      String key = "bad " + i;
      assertThatThrownBy(() -> first.get(key)).hasCauseInstanceOf(NumberFormatException.class);
    }
  }

  @Test
  void namesWhatIsWrong() throws IOException {
    write(backend("a"));
    assertThatThrownBy(() -> EmbeddedServer.builder(file(), "app").peerListen("0.0.0.0:0").open())
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("without a secret");
    assertThatThrownBy(() -> EmbeddedServer.builder(file(), "app").peerListen("a:b").open())
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith("peerListen: ");

    EmbeddedServer server = running.own(EmbeddedServer.builder(file(), "app").open());
    assertThatThrownBy(() -> server.cache().existingBackend("b", Codec.utf8()))
        .hasMessage("there is no backend named b, only [a]");
  }

  private String backend(String name) {
    return "- {name: %s, type: shelf, source: {label: '%s'}}\n".formatted(name, directory + name);
  }

  private Path file() {
    return directory.resolve("fleet.yaml");
  }

  private void write(String backendsAndMore) throws IOException {
    Files.writeString(file(), "cache: 16MB\nbackends:\n" + backendsAndMore);
  }

  private Running start(Daemon command, String id, String... flags) {
    String line = "%s --id=%s --listen=0 %s".formatted(file(), id, String.join(" ", flags));
    Main.configure(new CommandLine(command)).parseArgs(line.strip().split(" "));
    return running.own(command.open());
  }

  private static void eventually(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(1)).ignoreException(LookupException.class).until(condition);
  }
}
