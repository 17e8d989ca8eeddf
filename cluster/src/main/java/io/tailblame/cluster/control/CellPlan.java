package io.tailblame.cluster.control;

import static java.util.Objects.requireNonNullElseGet;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.tailblame.cluster.control.FleetMap.Listing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts the servers that a controller hears into cells, and gives each a few contacts in the other
 * cells. Immutable.
 *
 * <p>A new server must find a cell that only the controllers cannot reach, or that cell would miss
 * its drops. So a cell that is no longer heard stays on the map for ten minutes.
 */
final class CellPlan {
  static final CellPlan EMPTY = new CellPlan(List.of(), Map.of(), Map.of(), List.of(), 0);

  /** A zone's cells are halved when they average more servers than this. */
  private static final int MOST_SERVERS = 64;

  /** They are joined again below this. The gap keeps a deploy from doing either twice. */
  private static final int FEWEST_SERVERS = 16;

  /** A server's run is remembered for this long after it was last heard. */
  private static final long REMEMBERED_NANOS = MINUTES.toNanos(10);

  /** When one run of a server was last heard, and how many cells its zone then had. */
  private record LastHeard(int parts, long nanos) {}

  private record Planned(String name, int parts, List<ServerId> servers) {}

  /** With more other cells than this, a map names only two contacts in each. */
  private static final int FEW_CELLS = 8;

  private record Seat(int cell, int place) {}

  private final long nowNanos;

  /** How many cells the servers that give each cell name make. */
  private final Map<String, Integer> zones = new HashMap<>();

  private final List<Planned> cells = new ArrayList<>();
  private final List<Planned> silent = new ArrayList<>();
  private final Map<String, Seat> seats = new HashMap<>();
  private final Map<ServerId, LastHeard> heard;

  private CellPlan(
      List<ServerId> pooling,
      Map<String, Integer> before,
      Map<ServerId, LastHeard> heardBefore,
      List<Planned> cellsBefore,
      long nowNanos) {
    this.nowNanos = nowNanos;
    heard = new HashMap<>(heardBefore);
    heard.values().removeIf(last -> nowNanos - last.nanos > REMEMBERED_NANOS);
    pooling.stream()
        .collect(groupingBy(ServerId::cell, TreeMap::new, toList()))
        .forEach(
            (name, servers) ->
                cut(
                    name,
                    servers,
                    requireNonNullElseGet(before.get(name), () -> appearing(servers))));
    cellsBefore.forEach(this::keepIfSilent);
  }

  private void keepIfSilent(Planned cell) {
    List<ServerId> unheard =
        cell.servers.stream()
            .filter(server -> heard.containsKey(server) && !seats.containsKey(server.name()))
            .toList();
    if (!unheard.isEmpty() && !zones.containsKey(unheard.get(0).cell())) {
      silent.add(new Planned(cell.name, cell.parts, unheard));
    }
  }

  /** A zone whose servers have not restarted was only cut off, and keeps its cells. */
  private int appearing(List<ServerId> servers) {
    return servers.stream()
        .map(heard::get)
        .filter(Objects::nonNull)
        .map(LastHeard::parts)
        .findFirst()
        .orElse(1);
  }

  /** Returns the plan for these servers, which all pool and are in order of name. */
  CellPlan next(List<ServerId> pooling, long nanos) {
    return new CellPlan(
        pooling, zones, heard, Stream.concat(cells.stream(), silent.stream()).toList(), nanos);
  }

  private void cut(String name, List<ServerId> servers, int before) {
    int parts = ServerId.zoneOf(name).isEmpty() ? 1 : parts(servers.size(), before);
    zones.put(name, parts);
    servers.forEach(server -> heard.put(server, new LastHeard(parts, nowNanos)));
    servers.stream()
        .collect(
            groupingBy(server -> FleetMap.partOf(server.name(), parts), TreeMap::new, toList()))
        .forEach((part, members) -> add(new Planned(name + "/" + part, parts, members)));
  }

  private static int parts(int servers, int before) {
    int parts = before;
    while (servers > parts * MOST_SERVERS) {
      parts *= 2;
    }
    while (parts > 1 && servers < parts * FEWEST_SERVERS) {
      parts /= 2;
    }
    return parts;
  }

  private void add(Planned cell) {
    for (int place = 0; place < cell.servers.size(); place++) {
      seats.put(cell.servers.get(place).name(), new Seat(cells.size(), place));
    }
    cells.add(cell);
  }

  /** Returns the servers of a server's cell, as many as a cell can have. */
  List<ServerId> cellOf(ServerId server) {
    Seat seat = seats.get(server.name());
    List<ServerId> all = seat == null ? List.of() : cells.get(seat.cell).servers;
    return all.subList(0, Math.min(all.size(), Roster.MAX_CELL_LISTED));
  }

  /**
   * Returns those and the contacts on its map. A controller that may not have heard every server
   * cannot say how zones are cut, but drops must cross between the zones that it has heard.
   */
  List<ServerId> contactsAndCellOf(ServerId server, long turn) {
    Stream<ServerId> contacts =
        Stream.ofNullable(mapFor(server, turn))
            .flatMap(map -> map.cells().stream())
            .filter(cell -> cell.servers() > 0)
            .flatMap(cell -> cell.contacts().stream());
    return Stream.concat(contacts, cellOf(server).stream()).limit(Roster.MAX_CELL_LISTED).toList();
  }

  /**
   * Returns a server's map, or null if it does not pool. If the other cells do not fit in one map,
   * each turn names the next of them.
   */
  @Nullable FleetMap mapFor(ServerId server, long turn) {
    Seat seat = seats.get(server.name());
    if (seat == null) {
      return null;
    }
    Planned own = cells.get(seat.cell);
    List<Listing> listings = new ArrayList<>();
    listings.add(new Listing(own.name, own.servers.size(), List.of()));
    int others = cells.size() - 1 + silent.size();
    int room = Math.min(others, FleetMap.MAX_CELLS - 1);
    long first = room < others ? seat.cell + turn * room : 0;
    for (int nth = 0; nth < room; nth++) {
      int other = (int) ((first + nth) % others);
      int index = other < seat.cell ? other : other + 1;
      boolean isHeard = index < cells.size();
      Planned cell = isHeard ? cells.get(index) : silent.get(index - cells.size());
      listings.add(
          new Listing(
              cell.name,
              isHeard ? cell.servers.size() : 0,
              contacts(cell, seat, cells.size() - 1)));
    }
    return new FleetMap(own.parts, listings);
  }

  /** Deals a cell's servers out in turn, so that each is a contact for about as many others. */
  private static List<ServerId> contacts(Planned cell, Seat asker, int otherCells) {
    int size = cell.servers.size();
    int count = Math.min(size, otherCells > FEW_CELLS ? 2 : FleetMap.MAX_CONTACTS);
    return IntStream.range(0, count)
        .mapToObj(nth -> cell.servers.get((asker.cell + asker.place + nth * size / count) % size))
        .toList();
  }
}
