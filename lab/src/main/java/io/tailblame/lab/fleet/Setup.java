package io.tailblame.lab.fleet;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Set;

/**
 * How a fleet's processes are to run.
 *
 * @param host the machine of the layout that this one is. Only its processes are started.
 * @param pagelessHosts machines whose servers get no pages
 */
public record Setup(
    Layout layout,
    String host,
    String policy,
    boolean pooled,
    Launch launch,
    Set<String> pagelessHosts) {
  /** The environment variable that holds the secret of a fleet that is not on loopback. */
  public static final String SECRET_VARIABLE = "TAILBLAME_SECRET";

  /** Returns how much memory this machine, or this container, has. */
  public static long memoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  public boolean embedded() {
    return launch.app() != null;
  }

  public List<Node> localNodes() {
    return layout.nodes().stream().filter(node -> layout.host(node).equals(host)).toList();
  }
}
