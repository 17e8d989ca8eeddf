package io.tailblame.lab.fleet;

/** One process of the fleet, across its restarts. Each role counts from 0. */
public record Node(Role role, int index) {
  public static final Node DRIVER = new Node(Role.DRIVER, 0);

  public static Node server(int index) {
    return new Node(Role.SERVER, index);
  }

  /** Returns a name such as {@code server-3}. */
  @Override
  public String toString() {
    return role.label() + "-" + index;
  }
}
