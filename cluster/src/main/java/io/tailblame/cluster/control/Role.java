package io.tailblame.cluster.control;

/** What a controller is doing. */
public enum Role {
  /** It has just started, woken or been cut off, and does not yet know what the servers run. */
  LISTENING,

  /** It learns from the reports, while another controller leads or no server hears it. */
  STANDBY,

  /** It issues policies. */
  LEADING,

  /** It shows what it would move, and never leads. */
  OBSERVING
}
