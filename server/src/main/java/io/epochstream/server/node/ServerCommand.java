package io.epochstream.server.node;

import static java.util.Objects.requireNonNull;

import io.epochstream.server.affinity.CpuReservation;
import io.epochstream.server.node.ExternalSettings.Setting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs one node in the foreground. SIGTERM shuts it down gracefully. */
@Command(
    name = "server",
    sortOptions = false,
    description =
        "Run one node. An option such as --data-dir may also be set as EPOCHSTREAM_DATA_DIR, or as data-dir in the configuration file.")
public final class ServerCommand implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(ServerCommand.class);
  private static final int FAILURE_EXIT_CODE = 70;

  private final RuntimeDecorator decorator;

  /** The variable or file entry that set each option that is not on the command line. */
  private final Map<String, String> sourcesByOption = new TreeMap<>();

  @Spec @Nullable CommandSpec spec;

  @Option(
      names = "--config",
      description = "TOML file with settings.",
      defaultValue = "${env:" + ExternalSettings.CONFIG_VARIABLE + "}")
  @Nullable Path configFile;

  @Mixin ServerOptions commandLineOptions = new ServerOptions();

  public ServerCommand() {
    this(RuntimeDecorator.NONE);
  }

  public ServerCommand(RuntimeDecorator decorator) {
    this.decorator = decorator;
  }

  public static void main(String[] arguments) {
    System.exit(CommandLines.createCommandLine(new ServerCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    ServerOptions options = resolveOptions(System.getenv());
    NodeSupervisor supervisor = new NodeSupervisor(options, decorator, ServerCommand::haltProcess);
    try {
      supervisor.runNode(
          () -> {
            if (options.reservesCpus) {
              CpuReservation.start();
            }
            Runtime.getRuntime().addShutdownHook(new Thread(supervisor::close, "shutdown"));
          });
      return 0;
    } catch (UncheckedIOException e) {
      CommandLines.printFailure(e, requireNonNull(spec).commandLine());
      return FAILURE_EXIT_CODE;
    } catch (IOException | IllegalArgumentException | IllegalStateException e) {
      throw new IOException(CommandLines.describeFailure(e, sourcesByOption), e);
    }
  }

  /**
   * Combines the command line, {@code environment} and the configuration file, in that precedence.
   */
  ServerOptions resolveOptions(Map<String, String> environment) throws IOException {
    Map<String, Setting> externalSettings = ExternalSettings.readSettings(configFile, environment);
    Map<String, String> values = new TreeMap<>();
    for (OptionSpec option : requireNonNull(spec).commandLine().getParseResult().matchedOptions()) {
      values.put(option.longestName(), String.join(",", option.originalStringValues()));
      externalSettings.remove(option.longestName());
    }
    values.remove("--config");
    externalSettings.forEach((option, setting) -> values.put(option, setting.value()));
    externalSettings.forEach((option, setting) -> sourcesByOption.put(option, setting.source()));
    try {
      ServerOptions options =
          ServerOptions.parse(
              values.entrySet().stream()
                  .map(entry -> entry.getKey() + "=" + entry.getValue())
                  .toList());
      options.checkValues();
      return options;
    } catch (ParameterException | IllegalArgumentException e) {
      throw new IllegalArgumentException(CommandLines.describeFailure(e, sourcesByOption), e);
    }
  }

  /** A node with a broken invariant or a failed disk must not write or answer anything more. */
  private static void haltProcess(Throwable failure) {
    LOG.error("Stopping the node after an unrecoverable failure", failure);
    Runtime.getRuntime().halt(FAILURE_EXIT_CODE);
  }
}
