package io.tailblame.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.management.JMException;
import javax.management.JMRuntimeException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * While this is open, a thread that makes a method hot waits until the JVM has compiled that
 * method. Any thread may close it.
 *
 * <p>The JVM usually queues the method and carries on. As that queue grows it raises its
 * thresholds, and it drops the methods that have gone unused for 50 ms. A rehearsal then needs many
 * times as many pages, and runs them on slow code.
 */
final class EagerCompiling implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(EagerCompiling.class);

  /** The methods to wait for in a JVM of the server's own. */
  static final String WHOLE_JVM = "\"*.*\"";

  /** The same in an app's JVM, whose other threads should not be held up. */
  static final String OWN_CODE = "\"io/tailblame/*.*\", \"tailblame/*.*\", \"io/netty/*.*\"";

  private boolean inForce;

  /** Returns whether the JVM has several optimising compilers, which a wait would leave idle. */
  static boolean optimisesInParallel() {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    try {
      return options != null
          && Integer.parseInt(options.getVMOption("CICompilerCount").getValue()) > 2;
    } catch (IllegalArgumentException anotherJvm) {
      return false;
    }
  }

  /** Takes {@link #WHOLE_JVM} or {@link #OWN_CODE}. */
  synchronized void begin(String methods) {
    try {
      Path file = Files.createTempFile("tailblame-", ".json");
      try {
        Files.writeString(file, "[{match: [" + methods + "], BackgroundCompilation: false}]");
        String[] arguments = {'"' + file.toString() + '"'};
        command("compilerDirectivesAdd", new Object[] {arguments}, String[].class.getName());
        inForce = true;
      } finally {
        Files.delete(file);
      }
    } catch (IOException | JMException | JMRuntimeException e) {
      LOG.info(
          "The warm-up cannot wait for the compiler, so the first pages may be slow: {}",
          e.toString());
    }
  }

  @Override
  public synchronized void close() {
    if (inForce) {
      inForce = false;
      try {
        command("compilerDirectivesRemove", new Object[0]);
      } catch (JMException e) {
        throw new IllegalStateException("pages would go on waiting for the compiler", e);
      }
    }
  }

  private static void command(String name, Object[] arguments, String... types) throws JMException {
    ObjectName commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
    ManagementFactory.getPlatformMBeanServer().invoke(commands, name, arguments, types);
  }
}
