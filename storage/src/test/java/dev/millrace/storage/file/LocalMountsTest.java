package dev.millrace.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalMountsTest {
  private static final String MOUNT_INFO =
      """
      20 1 8:1 / / rw shared:1 - ext4 /dev/sda1 rw
      21 20 0:30 / /mnt/ad\\040logs rw - autofs systemd-1 rw
      22 21 0:31 / /mnt/ad\\040logs rw shared:2 master:3 - nfs4 server:/logs rw
      """;

  @ParameterizedTest
  @CsvSource({"/mnt/ad logs/absent, nfs4 at /mnt/ad logs", "/mnt/ad logs-2, ext4 at /"})
  void findsTheInnermostMount(Path path, String expected) {
    assertThat(LocalMounts.findMount(MOUNT_INFO, path)).contains(expected);
  }
}
