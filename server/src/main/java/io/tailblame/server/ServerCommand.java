package io.tailblame.server;

import io.tailblame.cluster.link.Address;
import io.tailblame.server.config.Fleet;
import io.tailblame.server.resp.MgetErrors;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

@Command(
    name = "server",
    mixinStandardHelpOptions = true,
    description = "Runs a cache that apps read with any Redis or HTTP client.")
final class ServerCommand extends Daemon {
  /** Each further loop adds wake-ups to every miss, and four carry far more than an app asks. */
  private static final int MAX_DEFAULT_THREADS = 4;

  @Option(
      names = "--listen",
      paramLabel = "ADDRESS",
      description = "Where apps reach it. Default: ${DEFAULT-VALUE}.")
  private Address listen = Address.loopback(6380);

  @Option(
      names = "--balancer",
      paramLabel = "ADDRESS",
      description =
          "Where apps dial, if that is a TCP balancer. Clients are sent back there now and then,"
              + " so that new servers get their share.")
  private @Nullable Address balancer;

  @Option(
      names = "--state",
      paramLabel = "DIRECTORY",
      description = "Where to keep the last policy, and a note of the last run. A disk needs it.")
  private @Nullable Path state;

  @Option(
      names = "--shared-memory",
      paramLabel = "DIRECTORY|off",
      description = "A tmpfs in which the cache outlives a clean stop. Default: /dev/shm.")
  private @Nullable String sharedMemory;

  @Option(
      names = "--disk",
      paramLabel = "DIRECTORY",
      description = "Where on a local SSD to keep the second tier, if the file gives a 'disk'.")
  private @Nullable Path disk;

  @Option(
      names = "--capacity",
      paramLabel = "SIZE",
      converter = Capacity.class,
      description = "This server's capacity, if it differs from the file's.")
  private @Nullable Long capacityBytes;

  @Option(
      names = "--cell",
      paramLabel = "NAME",
      description = "The cell that it pools with. Default: " + ServerOptions.DEFAULT_CELL + ".")
  private @Nullable String cell;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description =
          "Its zone, which its cell stays within. Default: "
              + ServerOptions.ZONE_VARIABLE
              + ", or the file's.")
  private @Nullable String zone;

  @Option(
      names = "--peer-listen",
      paramLabel = "ADDRESS",
      description =
          "Where the other servers of its cell reach it. A fleet on several machines needs it to pool.")
  private @Nullable Address peerListen;

  @Option(
      names = "--advertise",
      paramLabel = "ADDRESS",
      description = "Where they should dial, if that is not --peer-listen.")
  private @Nullable Address advertise;

  @Option(
      names = "--mget-errors",
      paramLabel = "whole|in-place",
      defaultValue = "${env:TAILBLAME_MGET_ERRORS:-whole}",
      converter = Errors.class,
      description =
          "Whether a failed key fails its whole MGET, or has an error in its place. Default:"
              + " TAILBLAME_MGET_ERRORS, or whole.")
  private MgetErrors mgetErrors = MgetErrors.WHOLE;

  @Option(names = "--trace", description = "Gives spans to OpenTelemetry's Java agent.")
  private boolean trace;

  static final class Capacity implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) throws Exception {
      return Main.converter(Fleet::capacityBytes).convert(text);
    }
  }

  /** A template that has nothing to give often leaves a variable empty. */
  static final class Errors implements ITypeConverter<MgetErrors> {
    @Override
    public MgetErrors convert(String text) throws Exception {
      return text.isBlank() ? MgetErrors.WHOLE : Main.converter(MgetErrors::parse).convert(text);
    }
  }

  @Override
  Address listen() {
    return listen;
  }

  @Override
  int defaultThreads() {
    return Math.min(Runtime.getRuntime().availableProcessors(), MAX_DEFAULT_THREADS);
  }

  @Override
  Role start(Node node) {
    return new ServerRole(node, options(), listen, balancer, mgetErrors, trace);
  }

  @Override
  void checkStart(Fleet fleet) {
    super.checkStart(fleet);
    options().checkStart(fleet);
  }

  private ServerOptions options() {
    return new ServerOptions(
        state,
        sharedMemory,
        disk,
        capacityBytes,
        cell,
        zone,
        peerListen,
        advertise,
        hasGivenId() ? null : listen,
        "--");
  }
}
