package io.tailblame.server.status;

/**
 * A backend that would get more fetches after the loss of a zone than it has been able to serve.
 */
public record ZoneRisk(
    String backend, String zone, double fetchesPerSecond, double ceilingPerSecond) {}
