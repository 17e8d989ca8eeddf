/**
 * What a sidecar does for its apps in any protocol: it admits their pages, looks up the keys,
 * bounds what each client holds, and sends a reply only while its values are fresh.
 *
 * <p>A protocol supplies a {@link io.tailblame.server.sidecar.Conversation}, which reads requests,
 * and a {@link io.tailblame.server.sidecar.PageWriter}, which spells each key's outcome.
 */
@NullMarked
package io.tailblame.server.sidecar;

import org.jspecify.annotations.NullMarked;
