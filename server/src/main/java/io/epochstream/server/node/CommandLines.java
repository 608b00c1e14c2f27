package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.net.HostAndPort;
import io.epochstream.client.cluster.NodeUrl;
import java.lang.reflect.AnnotatedElement;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;

/** The parsing and error reporting that all commands share. */
public final class CommandLines {
  private static final Logger LOG = LoggerFactory.getLogger(CommandLines.class);
  private static final Pattern VARIABLE_DEFAULT = Pattern.compile("\\$\\{env:(\\w+)");
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  private CommandLines() {}

  /** Returns a parser for {@code command} that reports a failure in one line, with exit code 1. */
  public static CommandLine createCommandLine(Object command) {
    return new CommandLine(command)
        .registerConverter(HostAndPort.class, CommandLines::parseAddress)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionStrategy(CommandLines::executeCommand)
        .setExecutionExceptionHandler(
            (failure, commandLine, parseResult) -> {
              printFailure(failure, commandLine);
              return 1;
            });
  }

  private static int executeCommand(ParseResult parseResult) {
    CommandLine commandLine = requireNonNull(Iterables.getLast(parseResult.asCommandLineList()));
    try {
      for (ArgSpec argument : commandLine.getParseResult().matchedArgs()) {
        String name =
            argument instanceof OptionSpec option ? option.longestName() : argument.paramLabel();
        argument.originalStringValues().forEach(value -> checkDecodedText(name, value));
      }
      for (String variable : findSourceVariables(commandLine).values()) {
        checkDecodedText(variable, System.getenv().getOrDefault(variable, ""));
      }
    } catch (IllegalArgumentException e) {
      printFailure(e, commandLine);
      return 1;
    }
    return new CommandLine.RunLast().execute(parseResult);
  }

  /**
   * Refuses the argument or environment variable {@code name} if the JVM has replaced bytes of its
   * {@code value} with U+FFFD. In a UTF-8 locale, that character is valid input.
   */
  static void checkDecodedText(String name, String value) {
    String encoding = System.getProperty("sun.jnu.encoding", "UTF-8");
    checkArgument(
        value.indexOf(REPLACEMENT_CHARACTER) < 0 || encoding.equals("UTF-8"),
        "%s has bytes that the locale's encoding %s cannot decode; set a UTF-8 locale, such as LC_ALL=C.UTF-8",
        name,
        encoding);
  }

  static void printFailure(Exception failure, CommandLine commandLine) {
    LOG.debug("The command failed", failure);
    Throwable cause =
        failure instanceof CompletionException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    String message = describeFailure(cause, findSourceVariables(commandLine));
    commandLine.getErr().println("error: " + message.replaceAll("[\\p{Cc}&&[^\\n]]", "?"));
  }

  /** Parses one URL of {@code --url}. */
  public static NodeUrl parseUrl(String text) {
    try {
      return NodeUrl.parse(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "--url has '"
              + text
              + "', but each URL must be [http[s]://]HOST[:PORT], with a port up to 65535",
          e);
    }
  }

  /** Returns the message of {@code failure}, and the source of each option that it names. */
  static String describeFailure(Throwable failure, Map<String, String> sourcesByOption) {
    String message = failure.getMessage() == null ? failure.toString() : failure.getMessage();
    return sourcesByOption.entrySet().stream()
        .filter(entry -> Pattern.compile(entry.getKey() + "(?![\\w-])").matcher(message).find())
        .map(entry -> "; " + entry.getKey() + " is set by " + entry.getValue())
        .collect(Collectors.joining("", message, ""));
  }

  /** Returns, by option name, the environment variables that supplied default values. */
  private static Map<String, String> findSourceVariables(CommandLine commandLine) {
    Map<String, String> variables = new TreeMap<>();
    for (OptionSpec option : commandLine.getCommandSpec().options()) {
      Matcher variable = VARIABLE_DEFAULT.matcher(getDeclaredDefault(option));
      if (variable.lookingAt()
          && System.getenv(variable.group(1)) != null
          && !commandLine.getParseResult().hasMatchedOption(option)) {
        variables.put(option.longestName(), variable.group(1));
      }
    }
    return variables;
  }

  /** Reads the annotation, because {@link OptionSpec#defaultValue} has its variables expanded. */
  private static String getDeclaredDefault(OptionSpec option) {
    return option.userObject() instanceof AnnotatedElement element
            && element.isAnnotationPresent(Option.class)
        ? element.getAnnotation(Option.class).defaultValue()
        : "";
  }

  private static HostAndPort parseAddress(String text) {
    try {
      return NodeUrl.parse(text).address();
    } catch (IllegalArgumentException e) {
      throw new CommandLine.TypeConversionException(
          "'" + text + "' must be [http[s]://]HOST[:PORT]");
    }
  }
}
