package io.tailblame.spring;

import io.tailblame.Page;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.springframework.web.context.request.NativeWebRequest;
import org.springframework.web.context.request.async.CallableProcessingInterceptor;

/**
 * A request's page, which is also bound to the thread that runs a {@code Callable} that a
 * controller gave. That may go on after the request has timed out, so whichever ends last closes
 * the page. Thread-safe.
 */
final class RequestPage implements CallableProcessingInterceptor {
  final Page page;

  // Guarded by this object's lock.
  private final Map<Thread, Page.Binding> running = new HashMap<>();
  private boolean requestEnded;

  RequestPage(Page page) {
    this.page = page;
  }

  @Override
  public synchronized <T> void preProcess(NativeWebRequest request, Callable<T> task) {
    if (!requestEnded) {
      running.put(Thread.currentThread(), page.bind());
    }
  }

  @Override
  public synchronized <T> void postProcess(
      NativeWebRequest request, Callable<T> task, @Nullable Object result) {
    Page.Binding binding = running.remove(Thread.currentThread());
    if (binding != null) {
      binding.close();
    }
    if (requestEnded) {
      endRequest();
    }
  }

  synchronized void endRequest() {
    requestEnded = true;
    if (running.isEmpty()) {
      page.close();
    } else {
      page.stopTiming();
    }
  }
}
