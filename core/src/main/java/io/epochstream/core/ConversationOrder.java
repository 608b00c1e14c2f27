package io.epochstream.core;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.StreamNames;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the generations whose prepared attempts may have to precede a command's records in the
 * conversation, because their engine has completed them already. It changes nothing.
 */
public final class ConversationOrder {
  private ConversationOrder() {}

  /** Returns whether {@code command} adds records to a conversation without an attempt. */
  public static boolean isMessage(Command command, StreamState stream) {
    if (command instanceof Command.Create create) {
      return stream.isGeneration()
          && !stream.exists()
          && create.records().getRecordCount() > 0
          && !StreamNames.isSideGeneration(stream.getName());
    }
    return command instanceof Command.PlainAppend append
        && append.records().getRecordCount() > 0
        && stream.isInConversation()
        && !stream.isClosed();
  }

  /** Returns whether {@code command} must follow the completed attempts of other generations. */
  public static boolean isInvolved(Command command, StreamState stream) {
    // A linked generation has committed last, so it has passed this check since any other commit.
    return command instanceof Command.Prepare prepare
        ? prepare.ordered() && !stream.isLinked() && stream.isInConversation()
        : isMessage(command, stream);
  }

  /**
   * Returns the name's recent aliases, without {@code stream} and the streams that it continues.
   * The result is null while one loads.
   */
  public static @Nullable List<StreamState> findOtherAliases(
      StreamState stream, StreamLookup streams) {
    StreamState conversation = streams.findStream(StreamNames.getConversation(stream.getName()));
    if (conversation == null) {
      return null;
    }
    String original = StreamNames.getOriginal(stream.getName());
    List<StreamState> aliases = new ArrayList<>();
    boolean isLoaded = true;
    // All loads start before any is awaited.
    for (AliasHistory.Target target : conversation.getDirectory().aliases().targets()) {
      String name = conversation.getName() + target.generation();
      if (!StreamNames.getOriginal(name).equals(original)) {
        StreamState alias = streams.findStream(name);
        if (alias == null) {
          isLoaded = false;
        } else {
          aliases.add(alias);
        }
      }
    }
    return isLoaded ? aliases : null;
  }
}
