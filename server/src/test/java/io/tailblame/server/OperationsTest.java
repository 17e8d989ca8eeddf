package io.tailblame.server;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.server.Daemon.Running;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.net.HttpPort;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import picocli.CommandLine;

/** The operator's commands, started from a file and flags as a shell would, on real sockets. */
class OperationsTest {
  private static final String SECRET = "0123456789abcdef";

  @TempDir Path directory;
  private final Resources running = new Resources();
  private int started;

  @AfterEach
  void stop() {
    running.close();
  }

  @Test
  void statusSaysWhenItIsGivenTheWrongPort() throws IOException {
    write(backend("a", ""));
    Running controller = start(new ControllerCommand(), "--http 0");

    assertThat(run("status", file(), "--http", controller.address().toString()))
        .startsWith("1")
        .contains("not a tailblame process's --http port");
  }

  @Test
  void statusSaysWhenAnotherServiceAnswers() throws IOException {
    write(backend("a", ""));
    for (String body : List.of("{\"healthy\": true}", "<html></html>", "null")) {
      Network network = running.own(new Network(Security.NONE, 1));
      HttpPort other = running.own(new HttpPort(network, Address.loopback(0), () -> true));
      other.route("/status", "application/json", () -> body);

      assertThat(run("status", file(), "--http", other.address().toString()))
          .startsWith("1")
          .contains("not a tailblame process's --http port")
          .hasLineCount(1);
    }
  }

  @Test
  void statusTriesEveryAddressOfAName() throws Exception {
    write(backend("a", ""));
    Running controller = start(new ControllerCommand(), "--http 0");

    assertThat(statusByAName(controller, "127.0.0.2", "127.0.0.1"))
        .contains("no status from 127.0.0.2", "controller node1");
  }

  @Test
  void statusDoesNotComplainOfAnotherAddressOfWhatHasAnswered() throws Exception {
    write(backend("a", ""));
    Running controller = start(new ControllerCommand(), "--http 0");
    Running server = start(new ServerCommand(), "--http 0");

    assertThat(statusByAName(controller, "127.0.0.1", "::1")).startsWith("controller node1");
    assertThat(statusByAName(server, "127.0.0.1", "127.0.0.2")).startsWith("server node2");
  }

  /** Runs {@code status} in a JVM of its own, where one name stands for these addresses. */
  private String statusByAName(Running process, String... addresses) throws Exception {
    List<String> lines = Stream.of(addresses).map(address -> address + " name.test").toList();
    return Programs.run(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-Djdk.net.hosts.file=" + Files.write(directory.resolve("hosts"), lines),
        "-cp",
        System.getProperty("java.class.path"),
        Main.class.getName(),
        "status",
        file(),
        "--http=name.test:" + process.http().port());
  }

  @Test
  void backendsAreAddedAndRemovedByEditingTheFileAndABadEditIsIgnored() throws Exception {
    write(backend("a", ""));
    Running server = start(new ServerCommand(), "--http 0");
    RawClient client = running.own(new RawClient(server.address().port()));
    eventually(() -> "a1".equals(client.call("GET", "a:1")));
    assertThat(client.call("GET", "b:1")).asString().startsWith("-NOBACKEND");

    write(backend("a", "") + backend("b", ""));
    eventually(() -> "b1".equals(client.call("GET", "b:1")));
    assertThat(client.call("INFO")).asString().containsPattern("backend_a:.*lookups=[1-9]");

    write(backend("a", "").replace("label", "lable"));
    eventually(() -> get(server, "/metrics", null).body().contains("file_in_force 0"));
    eventually(() -> "b1".equals(client.call("GET", "b:1")));

    write(backend("b", ""));
    eventually(() -> String.valueOf(client.call("GET", "a:1")).startsWith("-NOBACKEND"));
    eventually(() -> get(server, "/metrics", null).body().contains("file_in_force 1"));
    assertThat(get(server, "/metrics", null).body())
        .contains("cache_gets_total{cache=\"b\",result=\"miss\"}", "cache_size{cache=\"b\"} 1")
        .doesNotContain("cache=\"a\"");
  }

  @Test
  void anEditOfABackendKeepsItsEntriesAndItsFetches() throws Exception {
    write(backend("a", ", fetch_lifetime: 10m"));
    Running server = start(new ServerCommand(), "");
    RawClient client = running.own(new RawClient(server.address().port()));
    Shelf shelf = ShelfType.shelf(directory + "a");
    eventually(() -> "a1".equals(client.call("GET", "a:1")));
    shelf.hold();
    assertThat(client.call("GET", "a:2")).asString().endsWith("deadline of 500 ms");
    int fetches = shelf.fetches.get();

    String edited = "- {name: a, type: shelf, source: {label: other}, fetch_lifetime: 10m";
    write(edited + ", deadline: 20ms, max_fetches: 7}");
    eventually(() -> String.valueOf(client.call("GET", "a:2")).endsWith("deadline of 20 ms"));
    assertThat(shelf.fetches).hasValue(fetches);
    assertThat(client.call("INFO")).asString().containsPattern("backend_a:.*entries=1,");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackendFromAHalfWrittenFileIsOpenedAgainOnceItIsWhole(boolean atTheStart) throws Exception {
    ShelfType.shelf(directory + "b").put("1", "another app's");
    ShelfType.shelf(directory + "b2").put("1", "right");
    String half =
        backend("a", "") + "- name: b\n  type: shelf\n  source:\n    label: " + directory + "b";
    write(atTheStart ? half : backend("a", ""));
    RawClient client = running.own(new RawClient(start(new ServerCommand(), "").address().port()));
    write(half);
    eventually(() -> "another app's".equals(client.call("GET", "b:1")));
    eventually(() -> "a1".equals(client.call("GET", "a:1")));

    write("# The second try.\n" + half + "2\n");

    eventually(() -> "right".equals(client.call("GET", "b:1")));
    assertThat(client.call("INFO")).asString().containsPattern("backend_a:.*entries=1,");
  }

  @Test
  void aLineThatIsAddedByRenamingAWholeFileWaitsForTheRestart() throws Exception {
    CapturedLog log = running.own(new CapturedLog());
    ShelfType.shelf(directory + "b").put("1", "b1");
    write("- name: b\n  type: shelf\n  source:\n    label: " + directory + "b\n");
    RawClient client = running.own(new RawClient(start(new ServerCommand(), "").address().port()));
    eventually(() -> "b1".equals(client.call("GET", "b:1")));

    Path file = Path.of(file());
    String longer = Files.readString(file) + "    offers: none\n";
    Files.move(Files.writeString(directory.resolve("draft"), longer), file, ATOMIC_MOVE);

    eventually(() -> log.text().contains("Applied an edit"));
    assertThat(client.call("INFO")).asString().containsPattern("backend_b:.*entries=1,");
  }

  /** The rest of the fleet may have seen the backend removed, and added again. */
  @Test
  void aSourceThatChangesWhileAServerStartsIsReadFromItsFirstLookup() throws Exception {
    ShelfType.shelf(directory + "old").put("1", "old");
    ShelfType.shelf(directory + "new").put("1", "new");
    write("- {name: b, type: shelf, source: {label: " + directory + "old}}\n");
    String edited = Files.readString(Path.of(file())).replace("old}", "new}");
    Path draft = Files.writeString(directory.resolve("draft"), edited);

    ServerCommand command = new ServerCommand();
    Main.configure(new CommandLine(command)).parseArgs(file(), "--listen=0");
    Daemon editsAsItStarts =
        new Daemon() {
          @Override
          Address listen() {
            return command.listen();
          }

          @Override
          Role start(Node node) {
            assertThat(draft.toFile().renameTo(Path.of(file()).toFile())).isTrue();
            return command.start(node);
          }
        };
    Main.configure(new CommandLine(editsAsItStarts)).parseArgs(file(), "--id=starting");

    Running server = running.own(editsAsItStarts.open());

    assertThat(running.own(new RawClient(server.address().port())).call("GET", "b:1"))
        .isEqualTo("new");
  }

  @Test
  void textThatIsAddedInPlaceFailsNoLookupInFlight() throws Exception {
    CapturedLog log = running.own(new CapturedLog());
    Shelf first = ShelfType.shelf(directory + "b");
    Shelf second = ShelfType.shelf(directory + "b2");
    first.put("1", "first");
    second.put("1", "second");
    write("- name: b\n  type: shelf\n  deadline: 1.5s\n  source:\n    label: " + directory + "b");
    int port = start(new ServerCommand(), "").address().port();
    RawClient client = running.own(new RawClient(port));
    Files.writeString(Path.of(file()), "2\n", StandardOpenOption.APPEND);

    // Each lookup waits for half a second, so one is in flight whenever the edit is applied.
    while (!log.text().contains("Applied an edit")) {
      first.hold();
      CompletableFuture.delayedExecutor(500, MILLISECONDS).execute(first::release);
      assertThat(client.call("TB.FRESH", "b:1")).asString().containsAnyOf("first", "second");
    }

    assertThat(client.call("GET", "b:1")).isEqualTo("second");
  }

  @Test
  @ExpectedToFail("it looks like the rest of a half-written file, so the backend starts afresh")
  void aLineThatIsAddedInPlaceLeavesItsBackendOpen() throws Exception {
    CapturedLog log = running.own(new CapturedLog());
    write("- name: b\n  type: shelf\n  source:\n    label: " + directory + "b\n");
    RawClient client = running.own(new RawClient(start(new ServerCommand(), "").address().port()));
    eventually(() -> client.call("GET", "b:1") == null);

    Files.writeString(Path.of(file()), "    offers: none\n", StandardOpenOption.APPEND);

    eventually(() -> log.text().contains("Applied an edit"));
    assertThat(log.text()).doesNotContain("Closed backend b", "starts afresh");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "cache: 16MB | cache: 4000GB | does not fit",
        "relays: [1] | # | this feed needs a relay",
        "east: [] | west: [] | one of the file's cells",
        "secret: | # | without a secret"
      })
  void anEditThatTheNextStartWouldRefuseIsNotShownAsInForce(String was, String now, String why)
      throws Exception {
    CapturedLog log = running.own(new CapturedLog());
    write(backend("a", ", feed: relay") + "relays: [1]\ncells: {east: []}\nsecret: " + SECRET);
    Running server = start(new ServerCommand(), "--http 0 --cell east --peer-listen 0.0.0.0:0");
    Path file = Path.of(file());
    String good = Files.readString(file);

    Files.writeString(file, good.replace(was, now));
    eventually(() -> get(server, "/metrics", "Bearer " + SECRET).body().contains("in_force 0"));
    assertThat(log.text()).contains(why);

    Files.writeString(file, good);
    eventually(() -> get(server, "/metrics", "Bearer " + SECRET).body().contains("in_force 1"));
  }

  @Test
  void aBackendThatIsAddedWithItsRelaysIsServedBeforeTheRestart() throws Exception {
    write(backend("a", ""));
    RawClient client = running.own(new RawClient(start(new ServerCommand(), "").address().port()));

    write(backend("a", "") + backend("b", "").replace("'}", "', offers: relay}") + "relays: [1]");

    eventually(() -> "b1".equals(client.call("GET", "b:1")));
  }

  @Test
  void observeOnlyMovesNothingAndThenAPinReachesTheServer() throws Exception {
    String backends = backend("a", ", pin: 75%") + backend("b", ", feed: none");
    write(backends + "observe_only: true\n");
    Running controller = start(new ControllerCommand(), "");
    String controllers = "controllers: [" + controller.address().port() + "]\n";
    write(backends + controllers + "observe_only: true\n");
    Running server = start(new ServerCommand(), "--state " + directory.resolve("state"));
    RawClient client = running.own(new RawClient(server.address().port()));
    eventually(() -> status(controller).matches("(?s).*observing.*1 of 1 servers heard.*"));
    assertThat(client.call("INFO")).asString().contains("policy_version:0/");

    write(backends + controllers);
    String pinned = "backend_a:target_bytes=" + (12 << 20);
    eventually(() -> String.valueOf(client.call("INFO")).contains(pinned));
    eventually(
        () -> status(controller).matches("(?s).*leading.*a +75.0% +pinned.*b has no feed.*"));

    controller.close();
    server.close();
    Running again = start(new ServerCommand(), "--state " + directory.resolve("state"));
    assertThat(running.own(new RawClient(again.address().port())).call("INFO"))
        .asString()
        .contains(pinned);
  }

  @Test
  void aServerNestsNoErrorInAReplyUnlessItsFlagSaysSo() throws IOException {
    write(backend("a", ""));
    RawClient usual = running.own(new RawClient(start(new ServerCommand(), "").address().port()));
    Running flagged = start(new ServerCommand(), "--mget-errors in-place");
    RawClient nesting = running.own(new RawClient(flagged.address().port()));

    assertThat(usual.call("MGET", "a:1", "nope:1"))
        .isNotInstanceOf(List.class)
        .asString()
        .contains("NOBACKEND");
    assertThat(nesting.call("MGET", "a:1", "nope:1")).isInstanceOf(List.class);
  }

  @Test
  void aFailingBackendIsNamedInStatusAndInTheLogsOfTheServerAndTheController() throws Exception {
    CapturedLog log = running.own(new CapturedLog());
    String backends = backend("a", "") + backend("b", "");
    write(backends);
    Running controller = start(new ControllerCommand(), "");
    String controllers = "controllers: [" + controller.address().port() + "]\n";
    write(backends + controllers);
    Running server = start(new ServerCommand(), "--http 0");
    RawClient client = running.own(new RawClient(server.address().port()));
    ShelfType.shelf(directory + "b").failWith("it answered 503");

    String alarm = "ALARM: b is failing: 100.0% of its fetches fail";
    eventually(
        () -> {
          client.call("MGET", "a:1", "b:1");
          return log.text().contains(alarm) && log.text().contains("Backend b is failing: 100.0%");
        });
    assertThat(status(controller)).contains(alarm, "of pages FAIL");
    assertThat(log.text()).doesNotContain("a is failing");
    assertThat(status(server)).containsPattern("fetch failures +[1-9]");

    // Some of the rules are about kinds of page, which have metrics only once they are listed.
    write(backends + controllers + "pages: [{name: product, goal: 150ms}]\n");
    eventually(() -> get(controller, "/metrics", null).body().contains("product"));
    assertThat(get(server, "/metrics", null).body() + get(controller, "/metrics", null).body())
        .contains(metricsInAlertRules());
  }

  private static List<String> metricsInAlertRules() throws IOException {
    String rules = Files.readString(Path.of("../docs/alerts.yaml"));
    return Pattern.compile("tailblame_\\w+")
        .matcher(rules)
        .results()
        .map(MatchResult::group)
        .filter(name -> !name.equals("tailblame_fleet_unheard"))
        .toList();
  }

  @Test
  void aServerThatJoinsIsOnTheTimelineWithWhatWasHandedOverToIt() throws Exception {
    write(backend("a", ""));
    Running controller = start(new ControllerCommand(), "");
    write(backend("a", "") + "controllers: [" + controller.address().port() + "]\n");
    Running first = start(new ServerCommand(), "--http 0");
    Running second = start(new ServerCommand(), "--http 0");
    // The cell forms while it is empty, so that all that is handed over goes to the third.
    eventually(() -> get(first, "/ready", null).statusCode() == 200);
    eventually(() -> get(second, "/ready", null).statusCode() == 200);
    eventually(() -> status(controller).contains("leading"));
    RawClient client = running.own(new RawClient(second.address().port()));
    for (int i = 0; i < 100; i++) {
      client.call("GET", "a:k" + i);
    }
    Running third = start(new ServerCommand(), "--http 0");

    eventually(() -> get(controller, "/history", null).body().contains("handed over: "));
    eventually(() -> get(controller, "/history", null).body().contains("server node4 started"));
    eventually(
        () -> get(third, "/status", null).body().matches("(?s).*\"taken_from_peers\":\\d\\d.*"));
  }

  @Test
  void aHandoverDoesNotWaitForASlowClient() throws Exception {
    write(backend("a", ""));
    Running controller = start(new ControllerCommand(), "");
    write(backend("a", "") + "deadline: 1.5s\ncontrollers: [" + controller.address().port() + "]");
    ShelfType.shelf(directory + "a").put("large", "x".repeat(15_000_000));
    Running leaving = start(new ServerCommand(), "--http 0");
    Running staying = start(new ServerCommand(), "--http 0");
    eventually(() -> get(leaving, "/ready", null).statusCode() == 200);
    eventually(() -> get(staying, "/ready", null).statusCode() == 200);
    RawClient client = running.own(new RawClient(leaving.address().port()));
    for (int i = 0; i < 100; i++) {
      client.call("GET", "a:k" + i);
    }
    client.send("TB.FRESH a:large\r\n");
    eventually(() -> client.socket.getInputStream().available() > 0);

    CompletableFuture<Void> stopped = CompletableFuture.runAsync(leaving::close);

    eventually(
        () -> get(staying, "/status", null).body().matches("(?s).*\"taken_from_peers\":[1-9].*"));
    assertThat(String.valueOf(client.read()).length()).isGreaterThan(15_000_000);
    stopped.join();
  }

  @Test
  void aStandbyLinksToTheLeadersDashboard() throws Exception {
    write(backend("a", ""));
    List<Running> both =
        List.of(
            start(new ControllerCommand(), "--http 0"), start(new ControllerCommand(), "--http 0"));
    String ports = both.get(0).address().port() + ", " + both.get(1).address().port();
    write(backend("a", "") + "controllers: [" + ports + "]\n");
    start(new ServerCommand(), "");
    eventually(() -> both.stream().anyMatch(each -> status(each).contains(" leads, at ")));
    Running standby = both.get(status(both.get(0)).contains(" leads, at ") ? 0 : 1);

    Programs.run("node", "src/test/node/dashboard.mjs", "standby", "http://" + standby.http());
  }

  @Test
  void aRelayCarriesAFeedToAServer() throws Exception {
    write(backend("a", "") + "relays: [1]\n");
    Running relay = start(new RelayCommand(), "--http 0");
    write(backend("a", "") + "relays: [" + relay.address().port() + "]\n");
    Running server = start(new ServerCommand(), "--http 0");
    eventually(() -> status(relay).matches("(?s).*\na +[0-9.]+ms\n.*"));
    eventually(() -> status(server).matches("(?s).*\na .* [0-9.]+ms\n.*"));
    RawClient client = running.own(new RawClient(server.address().port()));
    eventually(() -> "a1".equals(client.call("GET", "a:1")));
    ShelfType.shelf(directory + "a").put("1", "new");
    eventually(() -> "new".equals(client.call("GET", "a:1")));
  }

  @Test
  void aServerWithAnotherSourceTakesNoValueFromItsPeerAndNoFeedFromTheRelay() throws Exception {
    for (int i = 0; i < 100; i++) {
      ShelfType.shelf(directory + "a").put("k" + i, "old");
      ShelfType.shelf(directory + "new").put("k" + i, "new");
    }
    write(backend("a", "") + "relays: [1]\n");
    Running relay = start(new RelayCommand(), "");
    Running controller = start(new ControllerCommand(), "");
    String links =
        "relays: [%s]\ncontrollers: [%s]\npolicy: shared-lru\n"
            .formatted(relay.address().port(), controller.address().port());
    write(backend("a", "") + links);
    start(new ServerCommand(), "--peer-listen 0");
    write(backend("a", "").replace(directory + "a", directory + "new") + links);
    Running edited = start(new ServerCommand(), "--peer-listen 0 --http 0");

    RawClient client = running.own(new RawClient(edited.address().port()));
    AtomicInteger next = new AtomicInteger();
    eventually(
        () -> {
          assertThat(client.call("GET", "a:k" + next.getAndIncrement() % 100)).isNotEqualTo("old");
          return status(edited).contains("SILENT")
              && get(edited, "/status", null).body().matches("(?s).*\"peer_asks\":\\d\\d.*");
        });
    eventually(() -> "new".equals(client.call("GET", "a:k0")));
  }

  @Test
  void serversOnOneMachinePoolWithNoFlagsAndStatusCountsThoseThatDoNot() throws Exception {
    write(backend("a", ""));
    Running controller = start(new ControllerCommand(), "--http 0");
    String file = backend("a", "") + "controllers: [" + controller.address().port() + "]\n";
    write(file);
    start(new ServerCommand(), "");
    Running server = start(new ServerCommand(), "--http 0");
    RawClient client = running.own(new RawClient(server.address().port()));
    AtomicInteger next = new AtomicInteger();
    eventually(
        () -> {
          client.call("GET", "a:k" + next.getAndIncrement());
          return get(server, "/status", null).body().matches("(?s).*\"peer_asks\":[1-9].*");
        });
    assertThat(status(controller)).doesNotContain("not pool");

    write(file + "cells: {east: []}\n");
    start(new ServerCommand(), "");
    eventually(() -> status(controller).contains("1 of them does not pool"));
  }

  @Test
  void poolingOffOpensNoPortForPeersAndAnEditAsksForARestart() throws Exception {
    CapturedLog log = running.own(new CapturedLog());
    write(backend("a", ""));
    Running controller = start(new ControllerCommand(), "--http 0");
    String file = backend("a", "") + "controllers: [" + controller.address().port() + "]\n";
    write(file + "pool: false");
    start(new ServerCommand(), "");
    start(new ServerCommand(), "");

    write(file + "pool: true");
    eventually(() -> status(controller).contains("2 of them do not pool"));
    eventually(() -> log.text().contains("does not pool"));
    assertThat(log.text()).containsPattern("(?m)does not pool.*restart it$");
  }

  @Test
  void aServerWithNoPortForPeersSaysWhatAnEditNeedsToPool() throws Exception {
    String file = backend("a", "") + "cells: {east: []}\n";
    CapturedLog log = running.own(new CapturedLog());
    write(file + "pool: false");
    start(new ServerCommand(), "--cell east");
    assertThat(log.text()).doesNotContain("does not pool");

    write(file + "pool: true");
    eventually(() -> log.text().contains("Applied an edit"));
    assertThat(log.text()).containsPattern("does not pool.*restart it with --peer-listen");
  }

  @Test
  void aFlagForPoolingIsRefusedWhereItWouldDoNothing() throws Exception {
    write(backend("a", "") + "cells: {east: []}\n");
    for (String flag : new String[] {"--cell=east", "--advertise=7300"}) {
      assertThat(run("server", file(), "--listen=0", flag))
          .startsWith("2 tailblame: ")
          .contains("give --peer-listen");
    }
  }

  @Test
  void onlyProbesAreAnsweredWithoutTheSecret() throws Exception {
    write(backend("a", "") + "secret: " + SECRET);
    Running server = start(new ServerCommand(), "--http 0");
    assertThat(get(server, "/health", null).statusCode()).isEqualTo(200);
    assertThat(get(server, "/ready", null).statusCode()).isEqualTo(200);
    for (String path : new String[] {"/metrics", "/status"}) {
      assertThat(get(server, path, null).statusCode()).isEqualTo(401);
      assertThat(get(server, path, "Basic ???").statusCode()).isEqualTo(401);
      assertThat(get(server, path, "Bearer x" + SECRET).statusCode()).isEqualTo(401);
      assertThat(get(server, path, "Bearer " + SECRET).body()).contains("capacity_bytes");
    }
  }

  @Test
  void clientsMayGiveEitherSecretWhileItIsChanged() throws Exception {
    String second = "fedcba9876543210";
    write(backend("a", "") + "secret: " + SECRET + "\nsecond_secret: " + second);
    Running server = start(new ServerCommand(), "--http 0");
    RawClient client = running.own(new RawClient(server.address().port()));
    assertThat(client.call("AUTH", second + "0")).asString().startsWith("-WRONGPASS");
    for (String secret : new String[] {second, SECRET}) {
      assertThat(client.call("AUTH", secret)).asString().endsWith("OK");
      assertThat(get(server, "/status", "Bearer " + secret).statusCode()).isEqualTo(200);
    }
  }

  @Test
  void statusWorksOverTls() throws Exception {
    Programs.certify(directory);
    String tls = "\ntls: {certificate: cert.pem, key: key.pem, trust: cert.pem}";
    write(backend("a", "") + "secret: " + SECRET + tls);
    Running server = start(new ServerCommand(), "--http 0");
    eventually(() -> status(server).contains("a cache of 16MB"));

    assertThat(run("status", file(), "--http", "localhost:" + server.http().port()))
        .startsWith("1")
        .contains("matching localhost")
        .doesNotContain("Exception");
    write(backend("a", "") + "secret: " + SECRET);
    assertThat(status(server)).startsWith("1");
    Running plain = start(new ControllerCommand(), "--http 0");
    write(backend("a", "") + "secret: x" + SECRET + tls);
    assertThat(status(server)).contains("its secret is not");
    assertThat(status(plain)).contains("disagree on tls");
  }

  @Test
  void anUnsafeOrImpossibleStartIsRefusedInOneLine() throws Exception {
    write(backend("a", ""));
    for (String flag : new String[] {"--http", "--peer-listen"}) {
      assertThatThrownBy(() -> start(new ServerCommand(), flag + " 0.0.0.0:0"))
          .isInstanceOf(ConfigException.class)
          .hasMessageContaining("without a secret");
    }
    assertThat(run("server", file(), "--listen", "0.0.0.0:0")).startsWith("2 tailblame: refusing");
    assertThat(run("server", file(), "--capacity", "900000GB")).contains("does not fit");
    try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(run("server", file(), "--listen", "" + taken.getLocalPort()))
          .startsWith("2 tailblame: cannot listen on")
          .hasLineCount(1);
    }
  }

  /** Its peers would give up their links to the running server of that name. */
  @Test
  void aServerWhosePortIsTakenNeverJoinsItsFleet() throws Exception {
    try (var taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var controller = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      write(backend("a", "") + "controllers: ['127.0.0.1:" + controller.getLocalPort() + "']\n");

      assertThat(run("server", file(), "--listen", "" + taken.getLocalPort()))
          .startsWith("2 tailblame: cannot listen on");

      controller.setSoTimeout(100);
      assertThatThrownBy(controller::accept).isInstanceOf(SocketTimeoutException.class);
    }
  }

  private String backend(String name, String more) {
    ShelfType.shelf(directory + name).put("1", name + 1);
    return "- {name: %s, type: shelf, source: {label: '%s'}%s}\n"
        .formatted(name, directory + name, more);
  }

  private String file() {
    return directory.resolve("fleet.yaml").toString();
  }

  private void write(String backendsAndMore) throws IOException {
    Files.writeString(Path.of(file()), "cache: 16MB\nbackends:\n" + backendsAndMore);
  }

  private Running start(Daemon command, String flags) {
    String common = " --id node" + ++started + " --listen 0 --threads 1 ";
    Main.configure(new CommandLine(command))
        .parseArgs((file() + common + flags).strip().split(" "));
    return running.own(command.open());
  }

  private String status(Running process) {
    return run("status", file(), "--http", process.http().toString());
  }

  /** Returns the exit code and the output. */
  private static String run(String... arguments) {
    StringWriter text = new StringWriter();
    PrintWriter out = new PrintWriter(text);
    int code =
        Main.withCommands(new CommandLine(new Main())).setOut(out).setErr(out).execute(arguments);
    return code + " " + text;
  }

  private static HttpResponse<String> get(Running process, String path, String authorization)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://" + process.http() + path));
    if (authorization != null) {
      request.header("Authorization", authorization);
    }
    return HttpClient.newHttpClient().send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  private static void eventually(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(1)).until(condition);
  }
}
