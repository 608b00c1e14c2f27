package io.epochstream.gateway.http.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.gateway.http.request.RefusalException;
import io.epochstream.protocol.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The {@code id} of {@code /v1/events}: the committed position in each of a response's streams, so
 * that any node can resume it.
 *
 * <p>The format is {@code 2<hash>(~<incarnation>.<offset>[!]|~-<deleted incarnation>)+} in base 36.
 * The leading digit is the version, the hash covers the sorted stream names, and {@code !} marks a
 * delivered end marker. A stored id may end in {@code _} instead, which has no meaning. The second
 * form is for an absent stream, which is {@code 0.0} in version 1. Names are left out so that 100
 * long ones still fit in a request header.
 */
public final class EventId {
  /** One stream's part of an id. */
  record Entry(TailPosition position, boolean ended, long maxDeletedIncarnation) {
    Entry(TailPosition position, boolean ended) {
      this(position, ended, Query.DescribeAwaited.ANY);
    }
  }

  private static final int RADIX = 36;
  private static final Pattern ENTRY =
      Pattern.compile("([0-9a-z]{1,12})\\.([0-9a-z]{1,12})([!_]?)");
  private static final Pattern FIRST_VERSION = Pattern.compile("^1");
  private static final Pattern ABSENT_ENTRY = Pattern.compile("-([0-9a-z]{1,12})");

  /** The header, and then the text of each stream's entry. */
  private final String[] parts;

  private byte @Nullable [] encodedField;

  public EventId(List<String> sortedStreams) {
    var hasher = Hashing.murmur3_32_fixed().newHasher();
    sortedStreams.forEach(stream -> hasher.putInt(stream.length()).putString(stream, UTF_8));
    parts = new String[1 + sortedStreams.size()];
    parts[0] = "2" + Integer.toUnsignedString(hasher.hash().asInt(), RADIX);
  }

  /** Returns the entries of an id that was sent for the same streams. */
  List<Entry> parseEntries(String id) {
    List<String> idParts = Splitter.on('~').splitToList(id);
    if (idParts.size() != parts.length
        || !FIRST_VERSION.matcher(idParts.get(0)).replaceFirst("2").equals(parts[0])) {
      throw RefusalException.invalidRequest(
          "Last-Event-ID \"%s\" is not an event id of these %d stream(s)", id, parts.length - 1);
    }
    List<Entry> entries = new ArrayList<>();
    for (String part : idParts.subList(1, idParts.size())) {
      Matcher absentEntry = ABSENT_ENTRY.matcher(part);
      if (absentEntry.matches()) {
        entries.add(
            new Entry(TailPosition.START, false, Long.parseLong(absentEntry.group(1), RADIX)));
        continue;
      }
      Matcher entry = ENTRY.matcher(part);
      if (!entry.matches()) {
        throw RefusalException.invalidRequest(
            "Last-Event-ID has the malformed position \"%s\"", part);
      }
      var position =
          new TailPosition(
              Long.parseLong(entry.group(1), RADIX), Long.parseLong(entry.group(2), RADIX));
      entries.add(new Entry(position, entry.group(3).equals("!")));
    }
    return entries;
  }

  public void setEntry(int streamIndex, TailPosition position, boolean ended) {
    parts[1 + streamIndex] =
        Long.toString(position.incarnation(), RADIX)
            + "."
            + Long.toString(position.offset(), RADIX)
            + (ended ? "!" : "");
    encodedField = null;
  }

  void setAbsentEntry(int streamIndex, long maxDeletedIncarnation) {
    parts[1 + streamIndex] = "-" + Long.toString(maxDeletedIncarnation, RADIX);
    encodedField = null;
  }

  /** Returns the {@code id} line, and the blank line that ends an event. */
  byte[] getEncodedField() {
    if (encodedField == null) {
      encodedField = ("id: " + getText() + "\n\n").getBytes(UTF_8);
    }
    return encodedField;
  }

  /** Omits the id of several streams, which can be large and is replaced by any stream's commit. */
  void listWorkingSet(List<Object> objects) {
    objects.add(this);
    if (encodedField != null && parts.length == 2) {
      objects.add(encodedField);
    }
  }

  public String getText() {
    return String.join("~", parts);
  }
}
