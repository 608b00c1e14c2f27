package io.epochstream.controller.metadata;

/**
 * The highest {@code --max-name-bytes} that any node has had, which bounds the stored names. It
 * only rises, so its value is its version, and any node may write it.
 */
public record NameLimitRecord(int maxNameBytes) implements MetadataRecord {
  @Override
  public int id() {
    return 0;
  }

  @Override
  public Version version() {
    return new Version(0, maxNameBytes);
  }
}
