package io.tailblame.lab;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.tailblame.time.Clock;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** Holds the arrows in the architecture page. It is here because the lab sees every module. */
class ArchitectureTest {
  private static final String[] CORE = {
    "io.tailblame",
    "io.tailblame.data",
    "io.tailblame.engine",
    "io.tailblame.internal..",
    "io.tailblame.metrics",
    "io.tailblame.plugin",
    "io.tailblame.policy",
    "io.tailblame.source",
    "io.tailblame.time"
  };
  private static final String ALLOCATOR = "io.tailblame.allocator..";

  private static final JavaClasses CODE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.tailblame");

  @Test
  void modulesDependOneWay() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .ensureAllClassesAreContainedInArchitecture()
        .layer("core")
        .definedBy(CORE)
        .layer("disk")
        .definedBy("io.tailblame.disk..")
        .layer("allocator")
        .definedBy(ALLOCATOR)
        .layer("cluster")
        .definedBy("io.tailblame.cluster..")
        .layer("sources")
        .definedBy("io.tailblame.sources..")
        .layer("server")
        .definedBy("io.tailblame.server..")
        .layer("lab")
        .definedBy("io.tailblame.lab..")
        .layer("fuzz")
        .definedBy("io.tailblame.fuzz..")
        .whereLayer("fuzz")
        .mayNotBeAccessedByAnyLayer()
        // The layer "core" has the API too. Maven keeps the disk from the rest of it.
        .whereLayer("core")
        .mayOnlyAccessLayers("disk")
        .whereLayer("disk")
        .mayOnlyAccessLayers("core")
        .whereLayer("allocator")
        .mayOnlyAccessLayers("core")
        .whereLayer("cluster")
        .mayOnlyAccessLayers("core", "allocator")
        .whereLayer("sources")
        .mayOnlyAccessLayers("core")
        .whereLayer("lab")
        .mayNotBeAccessedByAnyLayer()
        .check(CODE);
  }

  @Test
  void packagesHaveNoCycle() {
    slices().matching("io.(**)").should().beFreeOfCycles().check(CODE);
  }

  /** They may name the exceptions that an app's loader throws when its own socket fails. */
  @Test
  void theCoreAndTheAllocatorOpenNoSocket() {
    noClasses()
        .that(resideInAnyPackage(CORE).or(resideInAnyPackage(ALLOCATOR)))
        .should()
        .dependOnClassesThat(
            resideInAnyPackage("java.net..", "java.nio.channels..", "io.netty..")
                .and(
                    not(
                        belongToAnyOf(
                            ConnectException.class,
                            NoRouteToHostException.class,
                            SocketTimeoutException.class,
                            UnknownHostException.class))))
        .check(CODE);
  }

  /** So it runs in virtual time, and a wall clock that jumps means nothing to it. */
  @Test
  void whatKeepsThePromisesIsToldTheTime() {
    noClasses()
        .that(
            resideInAnyPackage(
                "io.tailblame.engine",
                "io.tailblame.internal..",
                "io.tailblame.cluster.control",
                ALLOCATOR))
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .accessField(Clock.class, "SYSTEM")
        .orShould()
        .callMethod(Thread.class, "start")
        .check(CODE);
  }
}
