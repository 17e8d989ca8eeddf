package io.tailblame.lab.load;

import io.tailblame.lab.traffic.PageRequest;

/**
 * A page that has been written to a server.
 *
 * @param server not the page's own, if that one refused the connection
 */
record Flight(PageRequest page, int server, long sentNanos) {}
