package io.tailblame.cluster.control;

import io.netty.buffer.ByteBuf;
import io.tailblame.attribution.Measurements;
import io.tailblame.cluster.control.Report.Echo;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Protocol;
import io.tailblame.cluster.link.Wire;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import io.tailblame.policy.Share;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The bytes of reports, directives and policies. Readers throw as those of {@link Wire} do. */
public final class ControlCodec {
  public static final Protocol PROTOCOL = new Protocol("control", 1, 4 << 20);

  /** In the order of their numbers on the wire. */
  private static final List<Allocation.Mode> MODES =
      List.of(Allocation.Mode.LENDING, Allocation.Mode.HARD, Allocation.Mode.SHARED);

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
  }

  public static Report readReport(ByteBuf in) {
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
        // Release 0.1 ends its reports here, and ignores the rest of ours.
        in.isReadable()
            ? Wire.readList(in, Reporter.TIMED_POLICIES, ControlCodec::readApplied)
            : List.of());
  }

  public static void writeDirective(ByteBuf out, Directive directive) {
    writeController(out, directive.controller());
    Wire.writeCount(out, directive.leads());
    out.writeLong(directive.tickNanos()).writeLong(directive.reportEveryNanos());
    Wire.writeOptional(out, directive.policy(), ControlCodec::writePolicy);
    Wire.writeOptional(out, directive.learned(), ControlCodec::writeLearned);
    out.writeBoolean(directive.wantsLearned());
    Wire.writeList(out, directive.cell(), ControlCodec::writeServer);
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
        Wire.readList(in, Roster.MAX_CELL_LISTED, ControlCodec::readServer));
  }

  public static void writePolicy(ByteBuf out, Policy policy) {
    writeVersion(out, policy.version());
    Wire.writeCount(out, MODES.indexOf(policy.allocation().mode()));
    Wire.writeList(out, policy.allocation().shares().entrySet(), ControlCodec::writeShare);
  }

  /** Reads a policy. One whose shares do not fit in a cache is malformed. */
  public static Policy readPolicy(ByteBuf in) {
    PolicyVersion version = readVersion(in);
    Allocation.Mode mode = MODES.get(Wire.readCount(in, MODES.size() - 1));
    Map<String, Share> shares = new TreeMap<>();
    for (int left = Wire.readCount(in, Measurements.MAX_BACKENDS); left > 0; left--) {
      shares.put(Wire.readText(in), readShare(in));
    }
    return new Policy(version, new Allocation(mode, shares));
  }

  private static void writeShare(ByteBuf out, Map.Entry<String, Share> share) {
    Wire.writeText(out, share.getKey());
    Wire.writeCount(out, share.getValue().millionths());
    Wire.writeCount(out, share.getValue().copyMillionths());
    out.writeBoolean(share.getValue().pooled());
  }

  private static Share readShare(ByteBuf in) {
    return new Share(
        Wire.readCount(in, Share.WHOLE), Wire.readCount(in, Share.WHOLE), in.readBoolean());
  }

  private static void writeVersion(ByteBuf out, PolicyVersion version) {
    Wire.writeText(out.writeLong(version.counter()), version.controller());
    out.writeLong(version.incarnation());
  }

  private static PolicyVersion readVersion(ByteBuf in) {
    return new PolicyVersion(Wire.readNonNegative(in), Wire.readText(in), in.readLong());
  }

  private static void writeApplied(ByteBuf out, Report.Applied applied) {
    writeVersion(out.writeLong(applied.agoNanos()), applied.version());
  }

  private static Report.Applied readApplied(ByteBuf in) {
    long agoNanos = Wire.readNonNegative(in);
    return new Report.Applied(readVersion(in), agoNanos);
  }

  private static void writeServer(ByteBuf out, ServerId server) {
    Wire.writeText(out, server.name());
    Wire.writeText(out.writeLong(server.incarnation()), server.cell());
    Wire.writeOptional(out, server.peerAddress(), Wire::writeAddress);
  }

  private static ServerId readServer(ByteBuf in) {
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
  }

  private static Echo readEcho(ByteBuf in) {
    return new Echo(
        readController(in),
        Wire.readCount(in, Integer.MAX_VALUE),
        Wire.readNonNegative(in),
        Wire.readNonNegative(in));
  }

  private static void writeLearned(ByteBuf out, Learned learned) {
    Wire.writeText(out, learned.allocator());
    Wire.writeBytes(out.writeLong(learned.steps()), learned.state());
  }

  private static Learned readLearned(ByteBuf in) {
    return new Learned(
        Wire.readText(in), Wire.readNonNegative(in), Wire.readBytes(in, PROTOCOL.maxFrameBytes()));
  }
}
