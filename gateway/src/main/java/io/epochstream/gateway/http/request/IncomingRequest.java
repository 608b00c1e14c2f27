package io.epochstream.gateway.http.request;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.base.Utf8;
import io.epochstream.protocol.Response;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The request of an {@code HttpExchange}. A getter that meets malformed input refuses the request.
 */
public final class IncomingRequest {
  /** The size of the objects for one header field or query parameter, without its text. */
  public static final int FIELD_OVERHEAD_BYTES = 128;

  /** The URL is held as received, escaped, and decoded to two bytes per character. */
  private static final int BYTES_PER_URL_CHARACTER = 4;

  private static final QueryStringDecoder DISCARDED_TARGET = new QueryStringDecoder("/");
  private static final String BEARER_PREFIX = "Bearer ";
  private static final byte[] EMPTY_BODY = {};

  private HttpRequest head;
  private final long receivedNanos;
  private QueryStringDecoder target;
  private byte[] body = EMPTY_BODY;
  private int bodySize;
  private final int parameterCount;
  private long headBytes;
  private boolean keepAlive;
  private Response.@Nullable Refused refusal;

  public IncomingRequest(HttpRequest head, long receivedNanos) {
    this.head = head;
    this.receivedNanos = receivedNanos;
    this.keepAlive = HttpUtil.isKeepAlive(head);
    this.target =
        new QueryStringDecoder(escapeNonAscii(head.uri()), UTF_8, true, Integer.MAX_VALUE, true);
    this.parameterCount =
        target.rawQuery().isEmpty() ? 0 : CharMatcher.is('&').countIn(target.rawQuery()) + 1;
    headBytes =
        (long) BYTES_PER_URL_CHARACTER * target.uri().length()
            + (long) FIELD_OVERHEAD_BYTES * (parameterCount + head.headers().size());
    head.headers()
        .iteratorCharSequence()
        .forEachRemaining(
            field -> headBytes += field.getKey().length() + field.getValue().length());
  }

  public int getParameterCount() {
    return parameterCount;
  }

  /** Returns the estimated memory of the decoded URL and headers. */
  public long getHeadBytes() {
    return headBytes;
  }

  public int getBodyCapacity() {
    return body.length;
  }

  /** Percent-encodes the raw UTF-8 that curl sends, which Netty presents as one char per byte. */
  private static String escapeNonAscii(String uri) {
    if (CharMatcher.ascii().matchesAllOf(uri)) {
      return uri;
    }
    StringBuilder escaped = new StringBuilder();
    uri.chars()
        .forEach(
            c ->
                escaped.append(
                    c < 0x80 ? Character.toString(c) : "%" + Integer.toHexString(c & 0xFF)));
    return escaped.toString();
  }

  public HttpMethod getMethod() {
    return head.method();
  }

  /** Returns the decoded path. */
  public String getPath() {
    return checkUtf8(decodeTarget(target::path));
  }

  public @Nullable String getHeader(CharSequence name) {
    return head.headers().get(name);
  }

  /** Returns the token in the {@code Authorization} header or in the URL of a GET, or "". */
  public String getCredential() {
    String header = getHeader(HttpHeaderNames.AUTHORIZATION);
    if (header != null && header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      return header.substring(BEARER_PREFIX.length()).strip();
    }
    return getMethod().equals(HttpMethod.GET)
        ? Strings.nullToEmpty(getParameter("access_token"))
        : "";
  }

  public List<String> getParameters(String name) {
    List<String> values = decodeTarget(target::parameters).getOrDefault(name, List.of());
    values.forEach(this::checkUtf8);
    return values;
  }

  /** Returns a query parameter that may appear at most once. */
  public @Nullable String getParameter(String name) {
    List<String> values = getParameters(name);
    if (values.size() > 1) {
      throw RefusalException.invalidRequest(
          "parameter %s appears %d times, expected once", name, values.size());
    }
    return values.isEmpty() ? null : values.get(0);
  }

  public long getIntegerParameter(String name, long defaultValue, long min, long max) {
    String value = getParameter(name);
    return value == null ? defaultValue : TextValues.parseInteger(name, value, min, max);
  }

  /** Returns the parameter, which must be one of {@code choices}, or "" if it is absent. */
  public String getChoiceParameter(String name, String... choices) {
    String value = getParameter(name);
    if (value != null && !List.of(choices).contains(value)) {
      throw RefusalException.invalidRequest(
          "%s is \"%s\", expected one of %s", name, value, List.of(choices));
    }
    return value == null ? "" : value;
  }

  /** Returns the body, which the caller must not modify. */
  public byte[] getBody() {
    return bodySize == body.length ? body : Arrays.copyOf(body, bodySize);
  }

  public HttpRequest getHead() {
    return head;
  }

  /** Returns when the request's head was read. */
  public long getReceivedNanos() {
    return receivedNanos;
  }

  public String getRawPath() {
    return target.rawPath();
  }

  /** Returns the path and the query, without the parameters in {@code omittedNames}. */
  public String encodeTargetWithout(Set<String> omittedNames) {
    QueryStringEncoder encoder = new QueryStringEncoder(getRawPath());
    decodeTarget(target::parameters)
        .forEach(
            (name, values) -> {
              if (!omittedNames.contains(name)) {
                values.forEach(value -> encoder.addParam(name, value));
              }
            });
    return encoder.toString();
  }

  public int getBodySize() {
    return bodySize;
  }

  public void appendBody(ByteBuf content) {
    int newSize = bodySize + content.readableBytes();
    if (newSize > body.length) {
      // Most bodies arrive in one part.
      body =
          Arrays.copyOf(
              body,
              bodySize == 0
                  ? newSize
                  : content.alloc().calculateNewCapacity(newSize, Integer.MAX_VALUE));
    }
    content.readBytes(body, bodySize, newSize - bodySize);
    bodySize = newSize;
  }

  /** Returns whether the connection stays open after the response. */
  public boolean isKeepAlive() {
    return keepAlive;
  }

  public void disableKeepAlive() {
    keepAlive = false;
  }

  /** Drops the URL and the headers. */
  public void discardHead() {
    target = DISCARDED_TARGET;
    headBytes = 0;
    head =
        new DefaultHttpRequest(
            head.protocolVersion(), head.method(), "/", EmptyHttpHeaders.INSTANCE);
  }

  public void discardBody() {
    body = EMPTY_BODY;
    bodySize = 0;
  }

  /** Returns why the request was refused while it was being received, or null. */
  public Response.@Nullable Refused getRefusal() {
    return refusal;
  }

  public void setRefusal(Response.Refused refusal) {
    this.refusal = refusal;
  }

  private static <T> T decodeTarget(Supplier<T> decoder) {
    try {
      return decoder.get();
    } catch (IllegalArgumentException e) {
      throw RefusalException.invalidRequest(
          "the URL is malformed: %s", String.valueOf(e.getMessage()));
    }
  }

  /** Refuses replaced bytes, which would make different URLs name one stream. */
  private String checkUtf8(String decoded) {
    if (decoded.indexOf(0xFFFD) >= 0 && !isTargetUtf8()) {
      throw RefusalException.invalidRequest(
          "the URL is not percent-encoded UTF-8: %s", target.uri());
    }
    return decoded;
  }

  private boolean isTargetUtf8() {
    String bytes = decodeTarget(() -> QueryStringDecoder.decodeComponent(target.uri(), ISO_8859_1));
    return Utf8.isWellFormed(bytes.getBytes(ISO_8859_1));
  }
}
