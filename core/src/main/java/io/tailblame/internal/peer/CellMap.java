package io.tailblame.internal.peer;

import java.util.List;
import java.util.Map;

/**
 * The cells of a fleet, as one server is told of them. Servers may be told different things.
 *
 * @param own the name of that server's cell
 * @param weights each cell's part of the keys, its own included
 * @param gateways for each other cell, the few servers through which to reach that cell
 */
public record CellMap(
    String own, Map<String, Integer> weights, Map<String, List<String>> gateways) {}
