package io.tailblame.source;

/**
 * A feed that passes every question about itself on to another. A wrapper supplies only {@link
 * #changesSince}, and a way to wrap again.
 */
public interface ForwardingFeed extends ChangeFeed {
  /** Returns the feed that this one wraps. */
  ChangeFeed inner();

  /** Returns a wrapper like this one, around another feed. */
  ChangeFeed rewrap(ChangeFeed other);

  @Override
  default ChangeFeed of(String dataset) {
    return rewrap(inner().of(dataset));
  }

  @Override
  default boolean needsItsSource() {
    return inner().needsItsSource();
  }

  @Override
  default boolean disowns(Position position) {
    return inner().disowns(position);
  }
}
