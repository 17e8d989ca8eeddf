package io.tailblame.sources.timing;

import java.util.List;

/** One thread's way to read a backend. Its connections end with the backend. */
@FunctionalInterface
interface TimedClient {
  /** Returns the keys' texts, in their order. */
  List<String> read(List<String> keys) throws Exception;
}
