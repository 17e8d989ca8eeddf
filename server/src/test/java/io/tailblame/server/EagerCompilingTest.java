package io.tailblame.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EagerCompilingTest {
  @ParameterizedTest
  @ValueSource(strings = {EagerCompiling.WHOLE_JVM, EagerCompiling.OWN_CODE})
  void threadsWaitForTheCompilerOnlyUntilItIsClosed(String methods) throws JMException {
    String before = directives();
    EagerCompiling eager = new EagerCompiling();

    try (eager) {
      eager.begin(methods);
      assertThat(directives()).contains("BackgroundCompilation:false");
    }
    eager.close();

    assertThat(directives()).isEqualTo(before).doesNotContain("BackgroundCompilation:false");
  }

  private static String directives() throws JMException {
    ObjectName commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
    return (String)
        ManagementFactory.getPlatformMBeanServer()
            .invoke(commands, "compilerDirectivesPrint", new Object[0], new String[0]);
  }
}
