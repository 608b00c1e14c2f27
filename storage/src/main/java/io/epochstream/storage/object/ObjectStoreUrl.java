package io.epochstream.storage.object;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The location of an {@link ObjectStore}: {@code file:///DIRECTORY}, or {@code s3://BUCKET/PREFIX}
 * with the optional query parameters {@code endpoint} and {@code region}. It has no credentials.
 */
public final class ObjectStoreUrl {
  private static final String SYNTAX =
      "file:///DIRECTORY or s3://BUCKET/PREFIX[?endpoint=URL&region=NAME]";

  private final URI uri;
  private final Map<String, String> parameters;

  private ObjectStoreUrl(URI uri) {
    this.uri = uri;
    parameters =
        uri.getQuery() == null
            ? Map.of()
            : Splitter.on('&').withKeyValueSeparator('=').split(uri.getQuery());
  }

  /**
   * Throws an {@link IllegalArgumentException} that states the syntax if {@code text} is invalid.
   */
  public static ObjectStoreUrl parse(String text) {
    checkArgument(
        !text.matches("(?s)(?!file:).*@.*"),
        "an object store URL must not contain credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
    try {
      ObjectStoreUrl url = new ObjectStoreUrl(new URI(text));
      checkArgument(url.isValid());
      return url;
    } catch (URISyntaxException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "the object store URL is %s, but must be %s".formatted(text, SYNTAX), e);
    }
  }

  private boolean isValid() {
    if (uri.isOpaque() || uri.getFragment() != null) {
      return false;
    } else if ("file".equals(uri.getScheme())) {
      return uri.getAuthority() == null && uri.getQuery() == null;
    }
    URI endpoint = findEndpoint();
    return "s3".equals(uri.getScheme())
        && requireNonNullElse(uri.getAuthority(), "").matches("[\\w.-]+")
        && Set.of("endpoint", "region").containsAll(parameters.keySet())
        && !parameters.containsValue("")
        && (endpoint == null
            || (endpoint.getHost() != null && endpoint.toString().matches("https?://.*")));
  }

  private @Nullable URI findEndpoint() {
    String endpoint = parameters.get("endpoint");
    return endpoint == null ? null : URI.create(endpoint);
  }

  /** Returns a client, without contacting the store. */
  public ObjectStore openStore() {
    return openStore(/* isUsed= */ false);
  }

  /** With {@code isUsed}, a directory that is absent or empty counts as unavailable. */
  public ObjectStore openStore(boolean isUsed) {
    if (uri.getScheme().equals("file")) {
      return new FileObjectStore(Path.of(uri.getPath()), isUsed);
    }
    String prefix = CharMatcher.is('/').trimFrom(uri.getPath());
    return new S3ObjectStore(
        uri.getAuthority(),
        prefix.isEmpty() ? "" : prefix + "/",
        findEndpoint(),
        parameters.get("region"));
  }

  @Override
  public String toString() {
    return uri.toString();
  }
}
