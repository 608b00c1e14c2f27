package io.epochstream.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.function.Consumer;

/**
 * The main class of the nodes that a tool such as {@code dev} starts. A node stops when its
 * standard input closes, which happens however the process that started it ends.
 */
public final class ChildNode {
  /** Set by the parent process. Other programs may run a node's command without a pipe. */
  public static final String PARENT_PIPE_VARIABLE = "LOCAL_CLUSTER_PIPE";

  private ChildNode() {}

  public static void main(String[] arguments) {
    runNode(new ServerCommand(), arguments, line -> {});
  }

  /** Runs {@code command}, and passes each line of standard input to {@code lineHandler}. */
  public static void runNode(
      ServerCommand command, String[] arguments, Consumer<String> lineHandler) {
    Thread reader =
        new Thread(
            () -> {
              new BufferedReader(new InputStreamReader(System.in, UTF_8))
                  .lines()
                  .forEach(lineHandler);
              if (System.getenv(PARENT_PIPE_VARIABLE) != null) {
                System.exit(0);
              }
            },
            "standard-input");
    reader.setDaemon(true);
    reader.start();
    System.exit(CommandLines.createCommandLine(command).execute(arguments));
  }
}
