package io.epochstream.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  /** A module may depend only on those before it. */
  private static final List<String> MODULES =
      List.of(
          "runtime",
          "protocol",
          "client",
          "resolver",
          "core",
          "storage",
          "replication",
          "controller",
          "shard",
          "gateway",
          "server",
          "cli",
          "testkit",
          "bench");

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.epochstream");

  private static String[] toPackages(List<String> modules) {
    return modules.stream().map(module -> "io.epochstream." + module + "..").toArray(String[]::new);
  }

  @Test
  void dependenciesPointOneWay() {
    for (int i = 1; i < MODULES.size(); i++) {
      noClasses()
          .that()
          .resideInAnyPackage(toPackages(MODULES.subList(i - 1, i)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(toPackages(MODULES.subList(i, MODULES.size())))
          .check(CLASSES);
    }
  }

  @Test
  void packagesFormNoCycle() {
    slices().matching("io.epochstream.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void serverCommandHasNoToolOnItsClassPath() {
    assertThat(Path.of("target/runtime-dependencies.txt"))
        .content()
        .contains(":epochstream-server:")
        .doesNotContain(
            ":epochstream-testkit:",
            ":epochstream-bench:",
            ":epochstream-test-support:",
            ":epochstream-storage-fakes:");
  }

  @Test
  void replicatedCodeReadsNoSystemClockAndStartsNoThread() {
    noClasses()
        .that()
        .resideInAnyPackage(toPackages(List.of("core", "replication", "controller", "shard")))
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class)
        .check(CLASSES);
  }
}
