package io.tailblame.server;

import io.tailblame.BackendOpener;
import io.tailblame.engine.Backend;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.server.OpenBackends.Plan;
import io.tailblame.server.config.FeedRoute;
import io.tailblame.server.config.Wiring;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Source;
import io.tailblame.time.Tasks;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens the file's backends in a server's engine. */
record EngineOpener(Engine engine, BackendOpener opener, @Nullable RelayedFeeds relays)
    implements OpenBackends.Opener {
  private static final Logger LOG = LoggerFactory.getLogger(EngineOpener.class);

  @Override
  public void open(Plan plan, Wiring wiring) {
    open(plan, wiring, engine::addBackend);
  }

  /** Closing a source may block, which a timer must not. */
  @Override
  public void reopen(Plan plan, Wiring wiring, Resources old) {
    Thread closeOld = Tasks.daemons("tailblame-close").newThread(old::close);
    open(plan, wiring, settings -> engine.replaceBackend(settings, closeOld::start));
  }

  private void open(Plan plan, Wiring wiring, Function<BackendSettings, Backend> add) {
    String name = wiring.backend();
    Source source = plan.connector().openSource(wiring);
    ChangeFeed feed =
        switch (plan.route()) {
          case NONE -> null;
          case RELAY -> Objects.requireNonNull(relays).feed(plan);
          case DIRECT -> plan.connector().openFeed(wiring);
        };
    var ready = wiring.own(opener.open(plan.config().settings(source).withFeed(feed)));
    Backend backend = add.apply(ready.settings());
    wiring.own(() -> removeUnlessReplaced(backend));
    if (relays != null && plan.route() == FeedRoute.RELAY) {
      relays.allowStandIns(plan, wiring, backend);
    }
    if (plan.connector().feedGrowsUnread()) {
      backend.noteChangeTable();
    }
    if (feed == null && !ready.settings().hasLongerBound()) {
      LOG.warn("Opened backend {}. It has no feed, so nothing of it stays cached for 2 s", name);
    } else {
      LOG.info("Opened backend {}", name);
    }
  }

  private void removeUnlessReplaced(Backend backend) {
    if (engine.backends().contains(backend)) {
      engine.removeBackend(backend.name());
    }
  }
}
