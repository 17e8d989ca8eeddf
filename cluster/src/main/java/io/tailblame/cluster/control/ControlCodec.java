package io.tailblame.cluster.control;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.control.Report.Echo;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Protocol;
import io.tailblame.cluster.link.Wire;
import io.tailblame.internal.stats.Measurements;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import io.tailblame.policy.Reach;
import io.tailblame.policy.Share;
import io.tailblame.policy.Terms;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The bytes of reports, directives and policies. Readers throw as those of {@link Wire} do. */
public final class ControlCodec {
  /** Carries reports and directives, and questions and their answers. */
  public static final Protocol PROTOCOL = new Protocol("control", 6, 4 << 20).since(6);

  /** In the order of their numbers on the wire. */
  private static final List<Allocation.Mode> MODES =
      List.of(Allocation.Mode.LENDING, Allocation.Mode.HARD, Allocation.Mode.SHARED);

  /** No fleet counts this far, and controllers need room above whatever they are told. */
  private static final long MAX_COUNTER = 1_000_000_000_000_000_000L;

  private ControlCodec() {}

  public static void writeReport(ByteBuf out, Report report) {
    writeServer(out, report.server());
    writePolicy(out.writeLong(report.sequence()), report.applied());
    out.writeLong(report.appliedForNanos());
    Wire.writeList(out, report.echoes(), ControlCodec::writeEcho);
    Wire.writeBytes(out, report.measurements().toBytes());
    out.writeLong(report.learnedSteps());
    Wire.writeOptional(out, report.learned(), ControlCodec::writeLearned);
    out.writeBoolean(report.leaving());
    Wire.writeList(out, report.earlier(), ControlCodec::writeApplied);
    // Kinds of page come last, where a controller that knows of none does not look.
    byte[] kinds = report.measurements().kindsToBytes();
    if (kinds.length > 0) {
      Wire.writeBytes(out, kinds);
    }
  }

  public static Report readReport(ByteBuf in) {
    Report report = readUpToKinds(in);
    return in.isReadable()
        ? report.withMeasurements(
            report.measurements().withKindsFrom(Wire.readBytes(in, PROTOCOL.maxFrameBytes())))
        : report;
  }

  private static Report readUpToKinds(ByteBuf in) {
    return new Report(
        readServer(in),
        Wire.readNonNegative(in),
        readPolicy(in),
        Wire.readNonNegative(in),
        Wire.readList(in, Reporter.MAX_CONTROLLERS, ControlCodec::readEcho),
        Measurements.fromBytes(Wire.readBytes(in, PROTOCOL.maxFrameBytes())),
        Wire.readNonNegative(in),
        Wire.readOptional(in, ControlCodec::readLearned),
        in.readBoolean(),
        Wire.readList(in, Reporter.TIMED_POLICIES, ControlCodec::readApplied));
  }

  public static void writeDirective(ByteBuf out, Directive directive) {
    writeController(out, directive.controller());
    Wire.writeCount(out, directive.leads());
    out.writeLong(directive.tickNanos()).writeLong(directive.reportEveryNanos());
    Wire.writeOptional(out, directive.policy(), ControlCodec::writePolicy);
    Wire.writeOptional(out, directive.learned(), ControlCodec::writeLearned);
    out.writeBoolean(directive.wantsLearned());
    Wire.writeList(out, directive.cell(), ControlCodec::writeServer);
    Wire.writeOptional(out, directive.map(), FleetMap::write);
    Wire.writeOptional(out, directive.http(), Wire::writeAddress);
    out.writeBoolean(directive.informed());
    writeByBackend(out, directive.grants(), ByteBuf::writeFloat);
    writeByBackend(out, directive.reaches(), ControlCodec::writeReach);
    out.writeBoolean(directive.pacing());
  }

  public static Directive readDirective(ByteBuf in) {
    return new Directive(
        readController(in),
        Wire.readCount(in, Integer.MAX_VALUE),
        Wire.readNonNegative(in),
        Wire.readNonNegative(in),
        Wire.readOptional(in, ControlCodec::readPolicy),
        Wire.readOptional(in, ControlCodec::readLearned),
        in.readBoolean(),
        Wire.readList(in, Roster.MAX_CELL_LISTED, ControlCodec::readServer),
        Wire.<FleetMap>readOptional(in, FleetMap::read),
        Wire.<Address>readOptional(in, Wire::readAddress),
        in.readBoolean(),
        readByBackend(in, ControlCodec::readFetches),
        readByBackend(in, ControlCodec::readReach),
        in.readBoolean());
  }

  public static void writePolicy(ByteBuf out, Policy policy) {
    writeVersion(out, policy.version());
    Wire.writeCount(out, MODES.indexOf(policy.allocation().mode()));
    writeByBackend(out, policy.allocation().shares(), ControlCodec::writeShare);
    writeByBackend(out, policy.allocation().fetchBudgets(), ByteBuf::writeFloat);
  }

  /** Reads a policy. One whose shares do not fit in a cache is malformed. */
  public static Policy readPolicy(ByteBuf in) {
    PolicyVersion version = readVersion(in);
    Allocation.Mode mode = MODES.get(Wire.readCount(in, MODES.size() - 1));
    Map<String, Share> shares = readByBackend(in, ControlCodec::readShare);
    return new Policy(
        version, new Allocation(mode, shares, readByBackend(in, ControlCodec::readFetches)));
  }

  private static void writeShare(ByteBuf out, Share share) {
    Wire.writeCount(out, share.millionths());
    Wire.writeCount(out, share.copyMillionths());
    out.writeBoolean(share.pooled());
    out.writeBoolean(share.prefetched());
    Terms terms = share.terms();
    Wire.writeCount(out, terms.leastMillionths());
    Wire.writeCount(out, terms.mostMillionths());
    out.writeFloat(terms.missCost());
  }

  private static Share readShare(ByteBuf in) {
    int millionths = Wire.readCount(in, Share.WHOLE);
    int copyMillionths = Wire.readCount(in, Share.WHOLE);
    boolean pooled = in.readBoolean();
    return new Share(millionths, copyMillionths, pooled, in.readBoolean(), readTerms(in));
  }

  private static Terms readTerms(ByteBuf in) {
    return new Terms(
        Wire.readCount(in, Share.WHOLE), Wire.readCount(in, Share.WHOLE), in.readFloat());
  }

  private static void writeReach(ByteBuf out, Reach reach) {
    out.writeFloat(reach.onServer()).writeFloat(reach.inCell());
  }

  private static Reach readReach(ByteBuf in) {
    return new Reach(in.readFloat(), in.readFloat());
  }

  private static float readFetches(ByteBuf in) {
    float fetches = in.readFloat();
    if (!(fetches >= 0 && Float.isFinite(fetches))) {
      throw new IllegalArgumentException("a number of fetches is negative or not finite");
    }
    return fetches;
  }

  private static <T> void writeByBackend(
      ByteBuf out, Map<String, T> values, BiConsumer<ByteBuf, T> writer) {
    Wire.writeList(
        out,
        values.entrySet(),
        (to, each) -> {
          Wire.writeText(to, each.getKey());
          writer.accept(to, each.getValue());
        });
  }

  private static <T> Map<String, T> readByBackend(ByteBuf in, Function<ByteBuf, T> reader) {
    Map<String, T> values = new TreeMap<>();
    for (int left = Wire.readCount(in, Measurements.MAX_BACKENDS); left > 0; left--) {
      values.put(Wire.readText(in), reader.apply(in));
    }
    return values;
  }

  private static void writeVersion(ByteBuf out, PolicyVersion version) {
    Wire.writeText(out.writeLong(version.counter()), version.controller());
    out.writeLong(version.incarnation());
  }

  private static PolicyVersion readVersion(ByteBuf in) {
    long counter = Wire.readNonNegative(in);
    if (counter > MAX_COUNTER) {
      throw new IllegalArgumentException("a policy's counter is over " + MAX_COUNTER);
    }
    return new PolicyVersion(counter, Wire.readText(in), in.readLong());
  }

  private static void writeApplied(ByteBuf out, Report.Applied applied) {
    writeVersion(out.writeLong(applied.agoNanos()), applied.version());
  }

  private static Report.Applied readApplied(ByteBuf in) {
    long agoNanos = Wire.readNonNegative(in);
    return new Report.Applied(readVersion(in), agoNanos);
  }

  static void writeServer(ByteBuf out, ServerId server) {
    Wire.writeText(out, server.name());
    Wire.writeText(out.writeLong(server.incarnation()), server.cell());
    Wire.writeOptional(out, server.peerAddress(), Wire::writeAddress);
  }

  static ServerId readServer(ByteBuf in) {
    return new ServerId(
        Wire.readText(in),
        in.readLong(),
        Wire.readText(in),
        Wire.<Address>readOptional(in, Wire::readAddress));
  }

  private static void writeController(ByteBuf out, ControllerId controller) {
    Wire.writeText(out, controller.name());
    out.writeLong(controller.incarnation());
  }

  private static ControllerId readController(ByteBuf in) {
    return new ControllerId(Wire.readText(in), in.readLong());
  }

  private static void writeEcho(ByteBuf out, Echo echo) {
    writeController(out, echo.controller());
    Wire.writeCount(out, echo.leads());
    out.writeLong(echo.tickNanos()).writeLong(echo.heldNanos());
    Wire.writeOptional(out, echo.http(), Wire::writeAddress);
  }

  private static Echo readEcho(ByteBuf in) {
    return new Echo(
        readController(in),
        Wire.readCount(in, Integer.MAX_VALUE),
        Wire.readNonNegative(in),
        Wire.readNonNegative(in),
        Wire.<Address>readOptional(in, Wire::readAddress));
  }

  private static void writeLearned(ByteBuf out, Learned learned) {
    Wire.writeText(out, learned.allocator());
    Wire.writeBytes(out.writeLong(learned.steps()), learned.state());
    Wire.writeList(out, learned.servers(), ControlCodec::writeSighting);
  }

  private static Learned readLearned(ByteBuf in) {
    return new Learned(
        Wire.readText(in),
        Wire.readNonNegative(in),
        Wire.readBytes(in, PROTOCOL.maxFrameBytes()),
        Wire.readList(in, Roster.MAX_SERVERS, ControlCodec::readSighting));
  }

  private static void writeSighting(ByteBuf out, Learned.Sighting sighting) {
    writeServer(out, sighting.server());
    out.writeLong(sighting.agoNanos());
  }

  private static Learned.Sighting readSighting(ByteBuf in) {
    return new Learned.Sighting(readServer(in), Wire.readNonNegative(in));
  }
}
