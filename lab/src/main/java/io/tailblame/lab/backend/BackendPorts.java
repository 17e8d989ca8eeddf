package io.tailblame.lab.backend;

import io.tailblame.cluster.link.Address;

/**
 * Where one simulated backend listens.
 *
 * @param backend its index in the scenario
 * @param fetch for servers' fetches and the driver's writes
 * @param redisPort for reads and writes by hand, on loopback only
 */
public record BackendPorts(int backend, Address fetch, Address feed, int redisPort) {}
