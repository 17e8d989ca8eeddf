/** Decides how to split the cache among backends. */
module tailblame.allocator {
  requires transitive tailblame.core;
  requires static org.jspecify;

  exports io.tailblame.allocator;
  exports io.tailblame.allocator.baseline;
  exports io.tailblame.allocator.model;
  exports io.tailblame.allocator.observe;
  exports io.tailblame.allocator.overload;
  exports io.tailblame.allocator.plan;
  exports io.tailblame.allocator.sizing;
}
