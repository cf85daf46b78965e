package dev.millrace.cli.generate;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Draws the events of a dataset. Each file has its own random sequence. Thread-safe. */
public final class EventGenerator {
  private static final long MILLIS_PER_DAY = 86_400_000;
  private static final int TIMESTAMP_JITTER_MILLIS = 2_000;
  private static final int EVENTS_PER_USER = 10;
  private static final int CLICK_PERCENT = 2;

  private final Dataset dataset;
  private final double[] cumulativeWeights;
  private final long userCount;

  public EventGenerator(Dataset dataset) {
    this.dataset = dataset;
    userCount = Math.max(1, dataset.fileCount() * dataset.eventsPerFile() / EVENTS_PER_USER);
    cumulativeWeights = new double[dataset.campaignCount()];
    double cumulativeWeight = 0;
    for (int rank = 0; rank < cumulativeWeights.length; rank++) {
      cumulativeWeight += StrictMath.pow(rank + 1, -dataset.skew());
      cumulativeWeights[rank] = cumulativeWeight;
    }
  }

  /** Passes each line of a file, without its terminator, to {@code consumer}. */
  public void generateLines(int fileIndex, EventFormat format, Consumer<String> consumer) {
    if (format == EventFormat.CSV) {
      consumer.accept(EventFormatter.formatCsvHeader());
    }
    var formatter = new EventFormatter(format);
    generateFile(fileIndex, event -> consumer.accept(formatter.formatEvent(event)));
  }

  void generateFile(int fileIndex, Consumer<AdEvent> consumer) {
    var random = new SplittableRandom(mixBits(mixBits(dataset.seed()) + fileIndex));
    long firstEventNumber = mixBits(dataset.seed() + 1) + fileIndex * dataset.eventsPerFile();
    var event = new AdEvent();
    for (long eventIndex = 0; eventIndex < dataset.eventsPerFile(); eventIndex++) {
      event.eventId = mixBits(firstEventNumber + eventIndex);
      long millis = eventIndex * MILLIS_PER_DAY / dataset.eventsPerFile();
      event.millisOfDay =
          (int) Math.min(millis + random.nextInt(TIMESTAMP_JITTER_MILLIS), MILLIS_PER_DAY - 1);
      drawAttributes(event, random);
      consumer.accept(event);
    }
  }

  private void drawAttributes(AdEvent event, SplittableRandom random) {
    event.isClick = random.nextInt(100) < CLICK_PERCENT;
    // The multiplier is coprime with 10^7, so distinct ranks have distinct campaign IDs.
    event.campaignId =
        (int) ((drawCampaignRank(random) * 6_180_339L + 1_234_567) % Dataset.MAX_CAMPAIGN_COUNT);
    event.creativeIndex = random.nextInt(8);
    event.publisherWordIndex = random.nextInt(AdEvent.WORD_COUNT);
    event.publisherNumber = random.nextInt(500);
    event.userId = mixBits(mixBits(dataset.seed() + 2) + random.nextLong(userCount));
    event.countryIndex = random.nextInt(AdEvent.COUNTRY_COUNT);
    event.deviceIndex = random.nextInt(AdEvent.DEVICE_COUNT);
    event.costMicros =
        event.isClick ? random.nextInt(50_000, 2_000_000) : random.nextInt(200, 12_000);
    event.pathLength = random.nextInt(1, AdEvent.MAX_PATH_LENGTH + 1);
    for (int index = 0; index < event.pathLength; index++) {
      event.pathWordIndexes[index] = random.nextInt(AdEvent.WORD_COUNT);
    }
    event.pageNumber = random.nextInt(1_000_000);
    event.browserMajorVersion = random.nextInt(120, 157);
    event.browserBuild = random.nextInt(1_000);
  }

  private int drawCampaignRank(SplittableRandom random) {
    double weight = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int index = Arrays.binarySearch(cumulativeWeights, weight);
    return index >= 0 ? index : -index - 1;
  }

  /** The SplitMix64 finalizer: a bijection on 64-bit values. */
  private static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}
