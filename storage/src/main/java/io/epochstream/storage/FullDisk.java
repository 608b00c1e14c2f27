package io.epochstream.storage;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Recognizes the failures that a lack of disk space has caused. */
public final class FullDisk {
  /** The texts of ENOSPC and EDQUOT, since Java exposes no error number. */
  private static final Pattern ERROR_TEXT =
      Pattern.compile("no space left on device|quota exceeded", Pattern.CASE_INSENSITIVE);

  private FullDisk() {}

  public static boolean isCauseOf(Throwable failure) {
    return Throwables.getCausalChain(failure).stream().anyMatch(FullDisk::reportsNoSpace);
  }

  private static boolean reportsNoSpace(Throwable cause) {
    if (cause instanceof RocksDBException database
        && database.getStatus() != null
        && database.getStatus().getSubCode() == Status.SubCode.NoSpace) {
      return true;
    }
    return cause instanceof IOException
        && ERROR_TEXT.matcher(String.valueOf(cause.getMessage())).find();
  }
}
