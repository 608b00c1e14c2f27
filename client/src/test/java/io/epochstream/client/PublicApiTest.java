package io.epochstream.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.ClassPath;
import io.epochstream.protocol.InternalApi;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;
import java.io.IOException;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Pins the public declarations of the client and protocol modules that lack {@link InternalApi}.
 */
class PublicApiTest {
  private static final Path DECLARED_API_FILE = Path.of("public-api.txt");
  private static final Path ACTUAL_API_FILE = Path.of("target", "public-api.txt");
  private static final Pattern PROJECT_TYPE = Pattern.compile("io\\.epochstream[a-z.]+[\\w$]+");
  private static final Pattern PACKAGE_PREFIX = Pattern.compile("\\b([a-z]+\\.)+(?=[A-Z])");
  private static final Set<String> OBJECT_METHODS = Set.of("equals", "hashCode", "toString");

  private static List<Class<?>> apiTypes;

  @BeforeAll
  static void loadApiTypes() throws IOException {
    apiTypes =
        ClassPath.from(PublicApiTest.class.getClassLoader()).getAllClasses().stream()
            .filter(info -> info.getName().matches("io\\.epochstream\\.(client|protocol)\\..*"))
            .<Class<?>>map(ClassPath.ClassInfo::load)
            .filter(PublicApiTest::isApiType)
            .sorted(Comparator.comparing(Class::getName))
            .toList();
  }

  @Test
  void apiMatchesItsDeclaration() throws IOException {
    List<String> lines = new ArrayList<>();
    for (Class<?> type : apiTypes) {
      lines.add(type.getName());
      listSignatures(type)
          .map(signature -> PACKAGE_PREFIX.matcher(signature).replaceAll(""))
          .map(signature -> "  " + signature.replaceAll("^public |[\\w$]+\\.(?=\\w)", ""))
          .sorted()
          .forEachOrdered(lines::add);
    }
    Files.write(ACTUAL_API_FILE, lines);

    assertThat(ACTUAL_API_FILE)
        .as(
            "mark a new declaration @InternalApi, or copy client/%s to client/%s and describe the change in CHANGELOG.md",
            ACTUAL_API_FILE, DECLARED_API_FILE)
        .hasSameTextualContentAs(DECLARED_API_FILE);
  }

  @Test
  void apiSignaturesNameNoInternalType() {
    List<String> allowedNames =
        Stream.concat(apiTypes.stream(), Stream.of(EventLoop.class, Network.class))
            .map(Class::getName)
            .toList();

    assertThat(apiTypes.stream().flatMap(PublicApiTest::listSignatures))
        .isNotEmpty()
        .allMatch(
            signature ->
                PROJECT_TYPE
                    .matcher(signature)
                    .results()
                    .map(MatchResult::group)
                    .allMatch(allowedNames::contains));
  }

  private static boolean isApiType(Class<?> type) {
    return isExported(type, type.getModifiers())
        && !type.getPackage().isAnnotationPresent(InternalApi.class)
        && (type.getEnclosingClass() == null || isApiType(type.getEnclosingClass()));
  }

  private static boolean isExported(AnnotatedElement element, int modifiers) {
    return (Modifier.isPublic(modifiers) || Modifier.isProtected(modifiers))
        && !element.isAnnotationPresent(InternalApi.class);
  }

  /** Returns the supertypes and the exported members of {@code type}, with qualified names. */
  private static Stream<String> listSignatures(Class<?> type) {
    Stream<Type> supertypes =
        Stream.concat(
                Stream.ofNullable(type.getGenericSuperclass()),
                Arrays.stream(type.getGenericInterfaces()))
            .filter(supertype -> !supertype.equals(Object.class));
    Stream<Member> members =
        Stream.<Member[]>of(
                type.getDeclaredFields(), type.getDeclaredConstructors(), type.getDeclaredMethods())
            .flatMap(Arrays::stream)
            .filter(member -> !member.isSynthetic() && !OBJECT_METHODS.contains(member.getName()))
            .filter(member -> isExported((AnnotatedElement) member, member.getModifiers()));
    return Stream.concat(
        supertypes.map(supertype -> ": " + supertype.getTypeName()),
        members.map(PublicApiTest::getSignature));
  }

  private static String getSignature(Member member) {
    return member instanceof Field field
        ? field.toGenericString()
        : ((Executable) member).toGenericString();
  }
}
