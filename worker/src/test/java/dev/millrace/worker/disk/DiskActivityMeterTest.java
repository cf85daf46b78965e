package dev.millrace.worker.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskActivityMeterTest {
  @TempDir private Path directory;

  @Test
  void countsStallsThatTheDeviceDoesNotShowAsBusyTime() throws IOException {
    var meter = new DiskActivityMeter(List.of(DeviceActivity.of(directory)), writePressure(5_000));

    writePressure(3_600_005_000L);

    assertThat(meter.takeActivity().getBusyMillis()).isEqualTo(3_600_000);
    assertThat(meter.takeActivity().getBusyMillis()).isLessThan(3_600_000);
  }

  @Test
  void aKernelWithoutPressureInformationShowsNoStall() {
    assertThat(new IoPressure(directory.resolve("absent")).readStallMillis()).isZero();
  }

  private IoPressure writePressure(long stallMicros) throws IOException {
    String text =
        "some avg10=1.00 avg60=2.00 avg300=3.00 total=%d\nfull avg10=1.00 avg60=2.00 avg300=3.00 total=7\n"
            .formatted(stallMicros);
    return new IoPressure(Files.writeString(directory.resolve("io"), text));
  }
}
