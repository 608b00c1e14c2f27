package io.epochstream.storage.object;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Objects in a general purpose bucket of S3, or of a service with its API and its consistency.
 * Credentials come from the SDK's default chain. Each object is one request, so a failure leaves no
 * partial upload. The SDK retries a throttled or failed request twice, with a backoff.
 */
final class S3ObjectStore implements ObjectStore {
  private static final int MAX_DELETED_KEYS = 1000;
  private static final int PRECONDITION_FAILED = 412;
  private static final int RANGE_NOT_SATISFIABLE = 416;

  /** A shorter timeout would turn a slow store into one that accepts nothing. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(30);

  private final String bucket;
  private final String keyPrefix;

  /** Created by the first request, because that takes a second and may ask for the region. */
  private final Supplier<S3Client> clientSupplier;

  private volatile @Nullable S3Client createdClient;

  /** A null {@code endpoint} or {@code region} comes from the SDK's environment variables. */
  S3ObjectStore(String bucket, String keyPrefix, @Nullable URI endpoint, @Nullable String region) {
    this.bucket = bucket;
    this.keyPrefix = keyPrefix;
    clientSupplier = Suppliers.memoize(() -> createClient(endpoint, region));
  }

  private S3Client createClient(@Nullable URI endpoint, @Nullable String region) {
    S3ClientBuilder builder =
        S3Client.builder()
            // Some services refuse a deletion that has only the SDK's default checksum.
            .addPlugin(LegacyMd5Plugin.create())
            .serviceConfiguration(configuration -> configuration.chunkedEncodingEnabled(false))
            .overrideConfiguration(
                configuration ->
                    configuration
                        .apiCallAttemptTimeout(ATTEMPT_TIMEOUT)
                        .retryStrategy(AwsRetryStrategy.standardRetryStrategy()));
    if (endpoint != null) {
      builder.endpointOverride(endpoint);
    }
    if (endpoint != null
        || Stream.of("AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3")
            .anyMatch(System.getenv()::containsKey)) {
      // Other services have no host name per bucket, and most accept any region.
      builder
          .forcePathStyle(true)
          .region(Region.of(System.getenv().getOrDefault("AWS_REGION", Region.US_EAST_1.id())));
    }
    if (region != null) {
      builder.region(Region.of(region));
    }
    S3Client client = builder.build();
    createdClient = client;
    return client;
  }

  @Override
  public void putObject(String key, byte[] contents) {
    var unused = callStore("write", key, client -> sendObject(client, key, contents, null));
  }

  /** A concurrent write can cause the status 409 instead of 412, and the call then fails. */
  @Override
  public void putObjectIfAbsent(String key, byte[] contents) {
    var unused =
        callStore(
            "write",
            key,
            client -> {
              try {
                return sendObject(client, key, contents, "*");
              } catch (S3Exception e) {
                if (e.statusCode() != PRECONDITION_FAILED) {
                  throw e;
                }
                return e;
              }
            });
  }

  private Object sendObject(
      S3Client client, String key, byte[] contents, @Nullable String ifNoneMatch) {
    byte[] checksum = Ints.toByteArray(Hashing.crc32c().hashBytes(contents).asInt());

    return client.putObject(
        request ->
            request
                .bucket(bucket)
                .key(keyPrefix + key)
                .ifNoneMatch(ifNoneMatch)
                .checksumCRC32C(Base64.getEncoder().encodeToString(checksum)),
        RequestBody.fromContentProvider(
            () -> new ByteArrayInputStream(contents), contents.length, "application/octet-stream"));
  }

  @Override
  public byte @Nullable [] getObject(String key) {
    return readObject(key, null);
  }

  @Override
  public byte @Nullable [] getObjectRange(String key, int position, int length) {
    return readObject(key, "bytes=%d-%d".formatted(position, position + length - 1));
  }

  private byte @Nullable [] readObject(String key, @Nullable String range) {
    return this.<byte @Nullable []>callStore(
        "read",
        key,
        client -> {
          try {
            return client
                .getObjectAsBytes(
                    request -> request.bucket(bucket).key(keyPrefix + key).range(range))
                .asByteArrayUnsafe();
          } catch (NoSuchKeyException e) {
            return null;
          } catch (S3Exception e) {
            if (e.statusCode() != RANGE_NOT_SATISFIABLE) {
              throw e;
            }
            return new byte[0];
          }
        });
  }

  @Override
  public List<String> listNextKeys(String prefix, String startAfter) {
    return listPages(prefix, startAfter, 1);
  }

  @Override
  public List<String> listKeys(String prefix, String startAfter) {
    return listPages(prefix, startAfter, Integer.MAX_VALUE);
  }

  /** A page that is not the last may be empty. */
  private List<String> listPages(String prefix, String startAfter, int minKeyCount) {
    return callStore(
        "list",
        prefix,
        client -> {
          List<String> keys = new ArrayList<>();
          for (ListObjectsV2Response page :
              client.listObjectsV2Paginator(
                  request ->
                      request
                          .bucket(bucket)
                          .prefix(keyPrefix + prefix)
                          .startAfter(startAfter.isEmpty() ? null : keyPrefix + startAfter))) {
            page.contents().forEach(object -> keys.add(object.key().substring(keyPrefix.length())));
            if (keys.size() >= minKeyCount) {
              break;
            }
          }
          return keys;
        });
  }

  @Override
  public void deleteObjects(List<String> keys) {
    for (List<String> batch : Lists.partition(keys, MAX_DELETED_KEYS)) {
      List<ObjectIdentifier> objects =
          batch.stream()
              .map(key -> ObjectIdentifier.builder().key(keyPrefix + key).build())
              .toList();
      // The status is 200 even if single keys fail.
      List<S3Error> errors =
          callStore(
              "delete",
              batch.get(0),
              client ->
                  client
                      .deleteObjects(
                          request ->
                              request
                                  .bucket(bucket)
                                  .delete(deletion -> deletion.objects(objects).quiet(true)))
                      .errors());
      if (!errors.isEmpty()) {
        throw createFailure("delete", batch.get(0), new IOException(errors.get(0).toString()));
      }
    }
  }

  private <T extends @Nullable Object> T callStore(
      String action, String key, Function<S3Client, T> request) {
    try {
      return request.apply(clientSupplier.get());
    } catch (RuntimeException e) {
      // Credential providers and the HTTP client also throw other types than SdkException.
      throw createFailure(action, key, new IOException(e.getMessage(), e));
    }
  }

  private UncheckedIOException createFailure(String action, String key, IOException cause) {
    return new UncheckedIOException(
        "cannot %s s3://%s/%s%s: %s".formatted(action, bucket, keyPrefix, key, cause.getMessage()),
        cause);
  }

  @Override
  public void close() {
    S3Client client = createdClient;
    if (client != null) {
      client.close();
    }
  }
}
