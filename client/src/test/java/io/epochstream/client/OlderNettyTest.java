package io.epochstream.client;

import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.base.Splitter;
import io.epochstream.testsupport.KnownIssues;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Spring Boot 3 selects Netty 4.1, which lacks {@code SingleThreadIoEventLoop}. */
class OlderNettyTest {
  @Test
  void clientBuildsWithoutSingleThreadIoEventLoop() throws Exception {
    try (URLClassLoader loader =
        createLoaderWithoutClass("io.netty.channel.SingleThreadIoEventLoop")) {
      Object builder =
          loader.loadClass(EpochStreamClient.class.getName()).getMethod("builder").invoke(null);
      // The client connects only on first use.
      builder.getClass().getMethod("url", String.class).invoke(builder, "http://127.0.0.1:1");
      Method build = builder.getClass().getMethod("build");

      KnownIssues.expectFailure(
          "The Java client does not start with Netty 4.1",
          () ->
              assertThatCode(() -> ((AutoCloseable) build.invoke(builder)).close())
                  .doesNotThrowAnyException());
    }
  }

  private static URLClassLoader createLoaderWithoutClass(String className) throws IOException {
    List<URL> urls = new ArrayList<>();
    for (String path :
        Splitter.on(File.pathSeparator).split(System.getProperty("java.class.path"))) {
      urls.add(Path.of(path).toUri().toURL());
    }
    return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader()) {
      @Override
      protected Class<?> findClass(String name) throws ClassNotFoundException {
        if (name.equals(className)) {
          throw new ClassNotFoundException(name);
        }
        return super.findClass(name);
      }
    };
  }
}
