package io.epochstream.protocol;

/**
 * The records {@code [fromOffset, toOffset)} that a {@link RetentionPolicy} removes from one
 * stream.
 *
 * @param deletesStream false for a trim
 */
@InternalApi
public record RetentionAction(
    String stream, long incarnation, boolean deletesStream, long fromOffset, long toOffset) {
  public Command toCommand() {
    return deletesStream
        ? new Command.Delete(stream, incarnation)
        : new Command.Trim(stream, incarnation, toOffset);
  }
}
