package io.tailblame.lab.load;

import io.tailblame.lab.backend.NewestVersions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Passes on only the reads that may be stale, and counts the rest. Any thread may {@link #add}; the
 * rest is for one thread.
 *
 * <p>A read of a key's newest acknowledged version is fresh whenever it was made. To know that
 * version, a read waits here for one exchange with the driver. The driver asks again only once it
 * has the answer that closed a batch, so that ask brings every write that was acknowledged before
 * any read of the batch. No clock is involved.
 */
final class ReadSieve {
  private final NewestVersions[] newest;
  private List<Flight> open = new ArrayList<>();
  private List<Flight> closed = List.of();

  ReadSieve(int backends) {
    newest = new NewestVersions[backends];
    Arrays.setAll(newest, backend -> new NewestVersions());
  }

  synchronized void add(Flight flight) {
    open.add(flight);
  }

  void written(int backend, long id, long version) {
    newest[backend].raise(id, version);
  }

  /** Sifts the batch that the last call closed, and closes another. */
  void turn(Outcomes to) {
    long current = 0;
    for (Flight flight : closed) {
      for (int i = 0; i < flight.versions.length; i++) {
        if (flight.versions[i] >= newest[flight.page.backends()[i]].of(flight.page.ids()[i])) {
          current++;
        } else if (flight.versions[i] != Flight.NONE) {
          flight.report(i, to);
        }
      }
    }
    to.currentReads(current);
    synchronized (this) {
      closed = open;
      open = new ArrayList<>();
    }
  }
}
