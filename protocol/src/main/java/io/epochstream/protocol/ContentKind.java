package io.epochstream.protocol;

import java.util.Locale;

/** How the records of a stream are validated and presented. */
@InternalApi
public enum ContentKind {
  /** Each record is one JSON value in UTF-8. */
  JSON,
  /** The concatenated records are text. A record may end inside a character. */
  TEXT,
  BINARY;

  public static final String DEFAULT_CONTENT_TYPE = "application/json";

  public static ContentKind of(String contentType) {
    String mediaType = getMediaType(contentType);
    if (mediaType.equals(DEFAULT_CONTENT_TYPE)) {
      return JSON;
    }
    return mediaType.startsWith("text/") ? TEXT : BINARY;
  }

  /** Returns {@code contentType} in lower case and without parameters. */
  public static String getMediaType(String contentType) {
    int end = contentType.indexOf(';');
    return (end < 0 ? contentType : contentType.substring(0, end)).strip().toLowerCase(Locale.ROOT);
  }
}
