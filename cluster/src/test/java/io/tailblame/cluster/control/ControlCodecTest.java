package io.tailblame.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.tailblame.allocator.Allocators;
import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.cluster.Fuzz;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Wire;
import io.tailblame.data.Key;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Measurements;
import io.tailblame.internal.stats.PageTrace;
import io.tailblame.internal.stats.Recorder;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.store.Store;
import io.tailblame.internal.store.Tier;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.PageKind;
import io.tailblame.policy.PageKinds;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import io.tailblame.policy.Reach;
import io.tailblame.policy.Share;
import io.tailblame.policy.Terms;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControlCodecTest {
  private static final PageKinds KINDS =
      new PageKinds(List.of(PageKind.of("product", 1_000_000), PageKind.of("search", 1_000_000)));
  private static final Terms TERMS = new Terms(600_000, 900_000, 0.5f);
  private static final long SECOND = 1_000_000_000L;
  private static final ControllerId CONTROLLER = new ControllerId("c", -5);
  private static final ServerId SERVER = new ServerId("s", 9, "east", Address.loopback(7300));
  private static final Learned LEARNED =
      new Learned(
          Allocators.TAIL_BLAME, 3, new byte[] {1, 2}, List.of(new Learned.Sighting(SERVER, 7)));
  private static final Policy POLICY =
      new Policy(
          new PolicyVersion(12, "c", -5),
          new Allocation(
              Allocation.Mode.LENDING,
              Map.of(
                  "a", new Share(700_000, 1, true, true, TERMS), "é", new Share(300_000, 0, false)),
              Map.of("a", 0.25f)));

  private static byte[] report(long second) {
    Store store = ArenaStore.sizesOnly(64 << 20);
    store.open("a");
    Recorder recorder = new Recorder(1);
    recorder.setKinds(KINDS);
    BackendRecorder backend = recorder.open("a");
    for (long i = 0; i < 10 * second; i++) {
      PageTrace page = recorder.startPage(KINDS.all().get((int) i % 2));
      page.lookup(backend, i, Tier.HOME, -1);
      page.waited(backend, Key.of("any"), 5_000_000, false);
      page.endRound();
      page.finish(5_000_000, false);
    }
    Report report =
        new Report(
            SERVER,
            second,
            POLICY,
            0,
            List.of(new Report.Echo(CONTROLLER, 40, 0, 0, Address.loopback(7401))),
            recorder.measure(store, second * SECOND),
            3,
            LEARNED,
            false,
            List.of(new Report.Applied(PolicyVersion.NONE, 5)));
    return Fuzz.bytes(out -> ControlCodec.writeReport(out, report));
  }

  @Test
  void aReportSurvivesTheWire() {
    byte[] bytes = report(1);
    Report read = ControlCodec.readReport(Unpooled.wrappedBuffer(bytes));

    assertThat(read.server()).isEqualTo(SERVER);
    assertThat(read.applied()).isEqualTo(POLICY);
    assertThat(Fuzz.bytes(out -> ControlCodec.writeReport(out, read))).isEqualTo(bytes);
  }

  @Test
  void kindsOfPageOnlyAddBytesAfterAReportThatHasNone() {
    byte[] bytes = report(1);
    Report read = ControlCodec.readReport(Unpooled.wrappedBuffer(bytes));
    Report plain = read.withMeasurements(Measurements.fromBytes(read.measurements().toBytes()));
    byte[] plainBytes = Fuzz.bytes(out -> ControlCodec.writeReport(out, plain));

    assertThat(read.measurements().kinds()).containsOnlyKeys("product", "search");
    assertThat(bytes).startsWith(plainBytes).hasSizeGreaterThan(plainBytes.length);
    assertThat(ControlCodec.readReport(Unpooled.wrappedBuffer(plainBytes)).measurements())
        .isEqualTo(plain.measurements());
  }

  @Test
  void noReportThatParsesCanStopAControllersRound() {
    Report first = ControlCodec.readReport(Unpooled.wrappedBuffer(report(1)));
    var settings =
        new ControllerSettings(
            Allocators.TAIL_BLAME, AllocatorSettings.of(SECOND).withPages(KINDS), false);
    Fuzz.parser(
        List.of(report(2)),
        input -> {
          Report second = ControlCodec.readReport(input);
          try {
            Controller controller = new Controller(CONTROLLER, settings, (to, directive) -> {}, 0);
            controller.receive(first, 0);
            controller.tick(SECOND);
            controller.receive(second, SECOND);
            controller.tick(2 * SECOND);
            assertThat(controller.status().nanos()).isEqualTo(2 * SECOND);
          } catch (RuntimeException e) {
            throw new IllegalStateException(e);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MAX_VALUE, Long.MAX_VALUE - 1})
  void refusesAVersionThatLeavesNoRoomAboveIt(long counter) {
    Policy last = new Policy(new PolicyVersion(counter, "c", -5), POLICY.allocation());
    byte[] bytes = Fuzz.bytes(out -> ControlCodec.writePolicy(out, last));

    assertThatThrownBy(() -> ControlCodec.readPolicy(Unpooled.wrappedBuffer(bytes)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("counter");
  }

  @Test
  void aDirectiveSurvivesTheWireAndFuzzing() {
    Directive directive =
        new Directive(
            CONTROLLER,
            40,
            77,
            SECOND,
            POLICY,
            LEARNED,
            true,
            List.of(SERVER),
            new FleetMap(
                2,
                List.of(
                    new FleetMap.Listing("own", 3, List.of()),
                    new FleetMap.Listing("other", 4, List.of(SERVER)))),
            Address.loopback(7401),
            true,
            Map.of("stock", 2.5f, "tax", 0f),
            Map.of("ads", new Reach(0.25f, 0.5f)),
            false);
    byte[] bytes = Fuzz.bytes(out -> ControlCodec.writeDirective(out, directive));

    assertThat(ControlCodec.readDirective(Unpooled.wrappedBuffer(bytes)))
        .usingRecursiveComparison()
        .isEqualTo(directive);
    Fuzz.parser(List.of(bytes), input -> ControlCodec.readDirective(input));
  }

  @Test
  void refusesAPolicyThatDoesNotFit() {
    byte[] bytes =
        Fuzz.bytes(
            out -> {
              Wire.writeText(out.writeLong(1), "c");
              out.writeLong(1).writeByte(0).writeByte(2);
              for (String backend : List.of("a", "b")) {
                Wire.writeText(out, backend);
                Wire.writeCount(out, 500_001);
                out.writeZero(5).writeFloat(1);
              }
              out.writeZero(1);
            });

    assertThatThrownBy(() -> ControlCodec.readPolicy(Unpooled.wrappedBuffer(bytes)))
        .hasMessageContaining("shares sum to 1000002");
  }
}
