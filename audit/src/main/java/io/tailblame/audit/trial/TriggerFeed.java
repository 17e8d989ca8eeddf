package io.tailblame.audit.trial;

import io.tailblame.audit.Backend;
import io.tailblame.audit.Threads.Task;
import java.util.List;
import java.util.stream.Stream;

/** A change table that triggers fill, as docs/change-table.md describes. */
record TriggerFeed(Stage stage, SqlPair database) implements Piece {
  @Override
  public String setting() {
    String names = stage.backend == Backend.GROUPED ? "{$family}*" : "id";
    return "feed: {type: %s-change-table, %s, table: changes, watch: {items: '%s'}}"
        .formatted(database.primary.type(), database.login(), names);
  }

  @Override
  public List<Task> faults() {
    return Stream.of(TrialFleet.RELAYS, TrialFleet.RELAYS.subList(0, 1))
        .map(relays -> stage.cut(relays, "the primary", List.of(database.circuit)))
        .toList();
  }
}
