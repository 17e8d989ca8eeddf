package io.tailblame.audit;

/** What is judged. Each is a line of the verdict, and docs/internals/audit.md has the limits. */
public enum Promise {
  RIGHT("a value is, byte for byte, a version of its key"),
  FRESH("no value is served 2 s after it was replaced"),
  NEVER_NIL("nil means not found, and never stands for an error or a key left out"),
  WELL_FORMED("a reply has the manual's form; by default, no error inside an array"),
  LEFT_OUT("only an optional part is left out, after its wait or a failure"),
  OPTIONAL("an optional part fails no page"),
  PART_WAIT("a page waits no longer than its limit for an optional part"),
  PART_FILLED("the fetch of a part that was left out fills the cache"),
  WHOLE_PAGES("a page that a jam refuses at once costs the backend no fetch"),
  FAILS_FAST("once a backend is silent, its misses fail at once"),
  PRIORITY("when pages must be refused, less important kinds lose more"),
  IN_ORDER("pipelined replies come in order"),
  SKIP_CACHE("TB.FRESH sees every acknowledged write"),
  DROP("after TB.DROP, that server sees the write"),
  NO_DATA_LOST("after the faults, every server gives the last write"),
  RESTORED("what a restore or a failover undid is not served 2 s later"),
  FEEDS_RETURN("after the faults, entries outlive 2 s again"),
  HITS("with no fault, 95% of lookups hit, and 95% cost no fetch"),
  CARRIED("a change that carries its value costs no fetch"),
  REPLICA_READ("a replica serves some of the misses"),
  ENTRIES_KEPT("a silent feed, a restarted relay or a deploy empties no cache"),
  STAND_INS("a few servers read a feed while no relay answers, and only then"),
  REATTACHED("the file of a clean stop or a crash is used, and no doubtful one is"),
  HANDED_OVER("replacing every server in turn costs no hot key a fetch"),
  HUB("a large and busy cell sends its requests through a hub"),
  FEED_CAUGHT("a feed that omits changes is soon no longer believed"),
  NO_FALSE_ALARM("no honest feed is said to have omitted a change"),
  CAPACITY("targets and bytes held fit the capacity"),
  BOUNDS("targets come within a new floor and ceiling, and stay there"),
  POLICY_ORDER("a server's policy never goes back"),
  TAKEOVER("a standby's policy is on the servers within 5 s"),
  STANDS_BY("a leader that comes back does not unseat its successor"),
  POLICY_SPREAD("with the controllers well, no server is 5 s behind another"),
  ONE_FETCH("a server has one fetch of a key outstanding"),
  ONE_QUERY("the same, as Redis and PostgreSQL see it"),
  CELL_FETCH("a key that a whole cell misses is fetched once"),
  FLEET_FETCH("a key that every zone misses is fetched once, or once for each side"),
  HOMES_STAY("only a lost server's keys move, and they come back with it"),
  FETCH_CAP("a server keeps within max_fetches"),
  NO_REFRESH("with refresh off, a server fetches no key that nobody asked for"),
  PACED("a backend that queues until lookups fail is held to a short queue"),
  DEADLINE("a page is answered by its deadline"),
  NO_SLACK("in a trial, the same with no allowance for a busy machine"),
  NOT_EARLY("a timeout is at most a tenth early"),
  CONTAINED("a lookup fails only if its backend or its server was hit"),
  POOLED("each server sends and gets values of each pooled backend"),
  UNPOOLED("no value of an unpooled backend crosses a peer link"),
  SECRETS("no secret on a link; no secret or value in a log or state file"),
  ENCRYPTED("with TLS, a tap sees no name and no value"),
  ADMITTED("the right secret and TLS settings are let in, and no others"),
  RELINKED("no link is refused while the secret is changed"),
  MEMORY("a server never takes 1.5GB beyond its cache"),
  CLEAN_EXIT("no process dies by itself, and each stops on SIGTERM");

  public final String text;

  Promise(String text) {
    this.text = text;
  }
}
