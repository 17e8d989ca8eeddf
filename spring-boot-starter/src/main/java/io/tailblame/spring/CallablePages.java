package io.tailblame.spring;

import io.tailblame.Page;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.springframework.web.context.request.NativeWebRequest;
import org.springframework.web.context.request.async.CallableProcessingInterceptor;

/** Binds a request's page to the thread that runs the {@code Callable} which a controller gave. */
final class CallablePages implements CallableProcessingInterceptor {
  private final Page page;
  private Page.@Nullable Binding binding;

  CallablePages(Page page) {
    this.page = page;
  }

  @Override
  public <T> void preProcess(NativeWebRequest request, Callable<T> task) {
    binding = page.bind();
  }

  @Override
  public <T> void postProcess(NativeWebRequest request, Callable<T> task, @Nullable Object result) {
    if (binding != null) {
      binding.close();
    }
  }
}
