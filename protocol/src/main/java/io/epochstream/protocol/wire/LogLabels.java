package io.epochstream.protocol.wire;

import com.google.common.base.CharMatcher;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;

/** Names operations in log lines, without their records and without control characters. */
public final class LogLabels {
  private LogLabels() {}

  public static String describeRequest(Request request) {
    String type = request.getClass().getSimpleName();
    if (request instanceof Command command) {
      return describeOperation(type, command.stream());
    }
    return request instanceof Query.StreamQuery query
        ? describeOperation(type, query.stream())
        : type;
  }

  public static String describeOperation(String type, String stream) {
    return "%s on stream \"%s\""
        .formatted(type, CharMatcher.javaIsoControl().replaceFrom(stream, '?'));
  }
}
