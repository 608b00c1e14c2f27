package io.epochstream.temporal;

import io.temporal.api.common.v1.Payload;
import io.temporal.common.interceptors.Header;
import java.util.HashMap;
import java.util.Map;

/** A mutable copy of a header. It delegates the codec settings, which no constructor copies. */
final class HeaderCopy extends Header {
  private final Header original;

  HeaderCopy(Header original) {
    super(new HashMap<>(original.getValues()));
    this.original = original;
  }

  @Override
  public boolean shouldEncode(String key) {
    return original.shouldEncode(key) || super.shouldEncode(key);
  }

  @Override
  public Map<String, Payload> getCodecDecodedValues() {
    Map<String, Payload> values = original.getCodecDecodedValues();
    values.keySet().retainAll(getValues().keySet());
    return values;
  }
}
