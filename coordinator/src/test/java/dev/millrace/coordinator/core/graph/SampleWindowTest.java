package dev.millrace.coordinator.core.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SampleWindowTest {
  @Test
  void quantilesEqualThoseOfTheSortedLatestSamples() {
    SampleWindow window = new SampleWindow();
    assertThat(window.getMedian()).isZero();
    double[] samples = new Random(1).ints(2_000, 0, 40).asDoubleStream().toArray();
    for (int count = 1; count <= samples.length; count++) {
      window.addSample(samples[count - 1]);
      double[] expected = Arrays.stream(samples, Math.max(0, count - 31), count).sorted().toArray();
      assertThat(window.getMedian()).isEqualTo(expected[(expected.length - 1) / 2]);
      assertThat(window.getUpperQuantile()).isEqualTo(expected[(expected.length - 1) * 85 / 100]);
    }
  }
}
