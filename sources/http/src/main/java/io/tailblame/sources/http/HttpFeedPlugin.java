package io.tailblame.sources.http;

import io.tailblame.plugin.ConfiguredFeed;
import io.tailblame.plugin.FeedPlugin;
import io.tailblame.plugin.Setting;

/** A {@code feed} of {@code type: http}: an endpoint that names the changes of any source. */
public final class HttpFeedPlugin implements FeedPlugin {
  /** No source is opened from these settings. */
  private static final String NO_SOURCE = "http://none.invalid/{key}";

  @Override
  public String name() {
    return "http";
  }

  @Override
  public ConfiguredFeed configure(Setting feed) {
    HttpBackend backend = HttpBackend.at(NO_SOURCE);
    feed.get("url").parseSecret(backend::feedUrl, "http://host/");
    HttpPlugin.readCredentials(feed, backend);
    HttpPlugin.check(feed, backend);
    return HttpPlugin.feedOf(backend);
  }
}
