package io.tailblame.audit;

/** What is judged. Each is a line of the verdict, and a row in docs/audit.md. */
enum Promise {
  RIGHT("a value is, byte for byte, a version of its key"),
  FRESH("no value is served 2 s after it was replaced"),
  NEVER_NIL("nil means not found, and never stands for an error"),
  IN_ORDER("pipelined replies come in order"),
  SKIP_CACHE("TB.FRESH sees every acknowledged write"),
  DROP("after TB.DROP, that server sees the write"),
  NO_DATA_LOST("after the faults, every server gives the last write"),
  FEEDS_RETURN("after the faults, entries outlive 2 s again"),
  CAPACITY("targets and bytes held fit the capacity"),
  POLICY_ORDER("a server's policy never goes back"),
  TAKEOVER("a standby's policy is on the servers within 5 s"),
  POLICY_SPREAD("with the controllers well, no server is 5 s behind another"),
  ONE_FETCH("a server has one fetch of a key outstanding"),
  FETCH_CAP("a server keeps within max_fetches"),
  NO_REFRESH("with refresh off, a server fetches no key that nobody asked for"),
  PACED("a backend that queues until lookups fail is given a fetch budget"),
  DEADLINE("a page is answered by its deadline"),
  NOT_EARLY("a timeout is at most a tenth early, or says so and is at most half"),
  CONTAINED("a lookup fails only if its backend or its server was hit"),
  POOLED("values of each pooled backend cross each server's peer link"),
  UNPOOLED("no value of an unpooled backend crosses a peer link"),
  SECRETS("no secret on a link; no secret or value in a log or state file"),
  MEMORY("a server never takes 1.5GB beyond its cache"),
  CLEAN_EXIT("no process dies by itself, and each stops on SIGTERM");

  final String text;

  Promise(String text) {
    this.text = text;
  }
}
