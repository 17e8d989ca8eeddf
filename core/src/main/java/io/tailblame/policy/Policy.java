package io.tailblame.policy;

/** An allocation, with the version that says whether a server may apply it. */
public record Policy(PolicyVersion version, Allocation allocation) {
  /** What a server runs on until it hears from a controller. */
  public static final Policy INITIAL = new Policy(PolicyVersion.NONE, Allocation.SHARED);
}
