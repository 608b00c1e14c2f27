package io.epochstream.temporal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.temporal.activity.LocalActivityOptions;
import io.temporal.common.interceptors.Header;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptor.LocalActivityInput;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Method;
import java.lang.reflect.Type;
import org.junit.jupiter.api.Test;

class LocalActivityInputsTest {
  private final Header header = Header.empty();

  @Test
  void copyKeepsTheActivityId() {
    var input = new LocalActivityInput<>("name", "id", Void.class, Void.class, null, null, null);

    var copy = LocalActivityInputs.replaceHeader(input, header);

    assertThat(copy.getActivityId()).isEqualTo("id");
    assertThat(copy.getHeader()).isSameAs(header);
  }

  @Test
  void copySupportsAnSdkWithoutActivityIds() throws Exception {
    var loader = new GetterRenamingLoader();
    Class<?> inputClass = loader.defineCopy(LocalActivityInput.class);
    Method replaceHeader =
        loader
            .defineCopy(LocalActivityInputs.class)
            .getDeclaredMethod("replaceHeader", inputClass, Header.class);
    replaceHeader.setAccessible(true);
    Object input =
        inputClass
            .getConstructor(
                String.class,
                Class.class,
                Type.class,
                Object[].class,
                LocalActivityOptions.class,
                Header.class)
            .newInstance("name", Void.class, Void.class, null, null, null);

    Object copy = replaceHeader.invoke(null, input, header);

    assertThat(inputClass.getMethod("getHeader").invoke(copy)).isSameAs(header);
  }

  /** Renames {@code LocalActivityInput.getActivityId}, which SDK 1.38.0 lacks. */
  private static final class GetterRenamingLoader extends ClassLoader {
    GetterRenamingLoader() {
      super(LocalActivityInputsTest.class.getClassLoader());
    }

    Class<?> defineCopy(Class<?> original) throws IOException {
      try (InputStream file =
          getResourceAsStream(original.getName().replace('.', '/') + ".class")) {
        String content = new String(file.readAllBytes(), ISO_8859_1);
        if (original == LocalActivityInput.class) {
          content = content.replace("getActivityId", "getActivityXx");
        }
        return defineClass(original.getName(), content.getBytes(ISO_8859_1), 0, content.length());
      }
    }
  }
}
