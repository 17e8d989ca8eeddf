package io.tailblame.cluster;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tailblame.cluster.link.Link;
import java.lang.reflect.Proxy;
import java.util.function.Consumer;

/** Makes links that have only a name, and hand what is sent on them to a test. */
public final class StubLink {
  private StubLink() {}

  @SuppressWarnings("unchecked")
  public static Link to(String name, Consumer<ByteBuf> sent) {
    return (Link)
        Proxy.newProxyInstance(
            Link.class.getClassLoader(),
            new Class<?>[] {Link.class},
            (link, method, arguments) ->
                switch (method.getName()) {
                  case "remoteName", "toString" -> name;
                  case "format" -> Integer.MAX_VALUE;
                  case "hashCode" -> System.identityHashCode(link);
                  case "equals" -> link == arguments[0];
                  case "send" -> {
                    ByteBuf frame = Unpooled.buffer();
                    ((Consumer<ByteBuf>) arguments[1]).accept(frame);
                    sent.accept(frame);
                    yield true;
                  }
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
