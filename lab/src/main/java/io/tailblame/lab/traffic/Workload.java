package io.tailblame.lab.traffic;

import org.jspecify.annotations.Nullable;

/** The pages of a run, and the sizes of the values that they ask for. */
public interface Workload {
  /** Returns the next page in order of arrival, or null at the end. For one thread at a time. */
  @Nullable PageRequest next();

  /** Returns the size of the value of a key that some page asks for. Any thread may call it. */
  int sizeBytes(int backend, long id);
}
