package io.tailblame.sources.http;

import io.tailblame.sources.templates.ReplyRules;
import java.net.URI;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What an {@link HttpBackend} was told, once it has been checked.
 *
 * @param splitter how to cut up a reply, if the requests list their keys
 * @param batchUrl an endpoint in tailblame's own batch format
 * @param maxKeys the most keys in one request
 * @param readsPrimary false if answers may come from a copy that is behind the feed
 * @param codings those that a fetch asks for
 * @param feedDataset what a relay must agree on
 */
record HttpSettings(
    RequestTemplate requests,
    @Nullable JsonSplitter splitter,
    ReplyRules rules,
    @Nullable URI batchUrl,
    @Nullable URI feedUrl,
    Map<String, Supplier<String>> fetchHeaders,
    Map<String, Supplier<String>> feedHeaders,
    int connections,
    int maxKeys,
    CacheBuster buster,
    boolean etags,
    boolean trustsNotFound,
    boolean readsPrimary,
    Codings codings,
    String dataset,
    String feedDataset) {}
