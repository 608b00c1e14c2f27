package io.epochstream.temporal;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/**
 * Separate from the command's test of the same name, so that building the command needs no Temporal
 * SDK.
 */
class ArchitectureTest {
  @Test
  void adapterUsesOnlyWhatAnyEnginesAdapterCanUse() {
    noClasses()
        .should()
        .dependOnClassesThat(
            resideInAPackage("io.epochstream..")
                .and(
                    resideOutsideOfPackages(
                        "io.epochstream.temporal",
                        "io.epochstream.client",
                        "io.epochstream.resolver..",
                        "io.epochstream.protocol")))
        .check(
            new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("io.epochstream.temporal"));
  }
}
