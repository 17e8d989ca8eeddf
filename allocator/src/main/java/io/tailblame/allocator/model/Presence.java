package io.tailblame.allocator.model;

/**
 * The part of its weight that a kind of page has earned by its recent pages. Both parts are 1 for
 * the busiest kind, and fade to 0 once a kind stops.
 *
 * @param ofGoal for a breach of its goal. A kind with a handful of pages has no p99.
 * @param ofPages for the part of its pages that are slow, which for a rare kind is very few pages
 */
record Presence(double ofGoal, double ofPages) {
  static final Presence FULL = new Presence(1, 1);

  private static final double PAGES_OF_A_P99 = 100;

  /** Before its weight, one page counts as at most this many pages of the busiest kind. */
  private static final double MOST_PAGES_A_PAGE = 10;

  /** Takes the recent pages of a kind, and those of the busiest kind. */
  static Presence of(double pages, double busiestPages) {
    if (pages >= busiestPages) {
      return FULL;
    }
    double ofGoal = Math.min(1, pages / Math.min(PAGES_OF_A_P99, busiestPages));
    return new Presence(ofGoal, ofGoal * Math.min(1, MOST_PAGES_A_PAGE * pages / busiestPages));
  }
}
