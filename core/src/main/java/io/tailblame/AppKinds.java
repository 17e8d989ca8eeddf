package io.tailblame;

import io.tailblame.engine.Backend;
import io.tailblame.engine.Engine;
import io.tailblame.policy.PageKind;
import io.tailblame.policy.PageKinds;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An app's kinds of page: the fleet file's, and then those of its code, which replace any of the
 * same name. Any thread may call it.
 */
final class AppKinds {
  private static final Logger LOG = LoggerFactory.getLogger(AppKinds.class);

  private final Engine engine;
  private final Set<String> reported = ConcurrentHashMap.newKeySet();
  private volatile PageKinds current = PageKinds.NONE;

  // Guarded by this object's lock.
  private PageKinds ofFile = PageKinds.NONE;
  private PageKinds ofCode = PageKinds.NONE;

  AppKinds(Engine engine) {
    this.engine = engine;
  }

  PageKinds current() {
    return current;
  }

  synchronized void setFromFile(PageKinds kinds) {
    merge(kinds, ofCode);
  }

  synchronized void setFromCode(PageKinds kinds) {
    merge(ofFile, kinds);
  }

  private void merge(PageKinds file, PageKinds code) {
    Map<String, PageKind> byName = new LinkedHashMap<>();
    file.all().forEach(kind -> byName.put(kind.name(), kind));
    code.all().forEach(kind -> byName.put(kind.name(), kind));
    PageKinds merged = new PageKinds(List.copyOf(byName.values()));
    engine.setPageKinds(merged);
    current = merged;
    ofFile = file;
    ofCode = code;
  }

  /** Backends may be added after their kinds, so a name is judged only once a page waits. */
  void reportUnknownBackends(PageKind kind) {
    for (String name : kind.optional().keySet()) {
      if (engine.backend(name) == null && reported.add(name)) {
        LOG.error(
            "Page {} has the optional backend {}, but the backends are {}. If that is misspelt, the page needs the backend that was meant",
            kind.name(),
            name,
            engine.backends().stream().map(Backend::name).toList());
      }
    }
  }
}
