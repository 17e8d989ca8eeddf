package io.tailblame.lab.fleet;

import java.util.List;

/**
 * How a fleet's processes are to run.
 *
 * @param host the machine of the layout that this one is. Only its processes are started.
 * @param javaOptions for the servers, after the usual ones
 */
public record Setup(
    Layout layout, String host, String policy, boolean pooled, List<String> javaOptions) {
  /** The environment variable that holds the secret of a fleet that is not on loopback. */
  public static final String SECRET_VARIABLE = "TAILBLAME_SECRET";

  public List<Node> localNodes() {
    return layout.nodes().stream().filter(node -> layout.host(node).equals(host)).toList();
  }
}
