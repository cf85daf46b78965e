package dev.millrace.format.stage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.ResultBlock;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.routing.RoutingStorage;
import dev.millrace.table.listing.InputLister;
import dev.millrace.table.manifest.InputSplit;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResultFileTest {
  private final FileSystem storage = new RoutingStorage();
  private final Random random = new Random(1);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 40_000})
  void splitsOfAnySizeReadEachRecordOnce(int recordCount) throws IOException {
    List<Map.Entry<String, String>> records = generateRecords(recordCount);
    byte[] content = writeRecords(records, 100);

    assertThat(writeRecords(records, 7)).isEqualTo(content);
    for (int splitBytes : List.of(9_973, 300_000, content.length)) {
      assertThat(readRecords(content, splitBytes)).isEqualTo(records);
    }
  }

  /** Records change in a few bytes or in length, except in a stretch that is random. */
  @ParameterizedTest
  @ValueSource(ints = {0, 7, 16, 29, 700, 300_000})
  void readsRecordsThatResembleTheirPredecessors(int maxLength) throws IOException {
    List<Map.Entry<String, String>> records = new ArrayList<>();
    var text = new StringBuilder(generateText(maxLength + 1));
    for (int index = 0; index < 1_500_000 / (maxLength + 8); index++) {
      text.setCharAt(random.nextInt(text.length()), (char) random.nextInt(256));
      int length = random.nextInt(10) == 0 ? random.nextInt(text.length()) : maxLength;
      int keyLength = random.nextInt(Math.min(3, length + 1));
      records.add(Map.entry(text.substring(0, keyLength), text.substring(keyLength, length)));
    }
    records.addAll(records.size() / 2, generateRecords(500));

    assertThat(readRecords(writeRecords(records, 100), 50_000)).isEqualTo(records);
  }

  /** Each length from 0 to 255 is a group, and one longer record makes its block plain. */
  @ParameterizedTest
  @ValueSource(ints = {9, 255, 256})
  void packsRecordsOfMixedLengths(int maxLength) throws IOException {
    List<Map.Entry<String, String>> records = new ArrayList<>();
    String template = generateText(maxLength);
    for (int index = 0; index < 20_000; index++) {
      var text = new StringBuilder(template.substring(0, random.nextInt(maxLength + 1)));
      if (!text.isEmpty()) {
        text.setCharAt(text.length() * 7 / 8, (char) random.nextInt(256));
      }
      int keyLength = random.nextInt(text.length() + 1);
      records.add(Map.entry(text.substring(0, keyLength), text.substring(keyLength)));
    }

    assertThat(readRecords(writeRecords(records, 100), 50_000)).isEqualTo(records);
  }

  @Test
  void damageIsReportedOrHarmless() throws IOException {
    List<Map.Entry<String, String>> records = generateRecords(12_000);
    byte[] content = writeRecords(records, 100);
    for (int trial = 1; trial <= 80; trial++) {
      byte[] damaged = content.clone();
      int position = trial <= 40 ? content.length - trial : random.nextInt(content.length);
      damaged[position] ^= (byte) (1 << random.nextInt(8));
      try {
        assertThat(readRecords(damaged, 100_000)).isEqualTo(records);
      } catch (StorageException e) {
        assertThat(e).hasMessageContaining("is damaged");
      }
    }
    assertThatThrownBy(() -> readRecords(Arrays.copyOf(content, content.length / 2), 100_000))
        .hasMessageContaining("is damaged");
  }

  private List<Map.Entry<String, String>> generateRecords(int count) {
    return Stream.generate(
            () ->
                Map.entry(
                    generateText(random.nextInt(20)),
                    generateText(random.nextInt(10_000) == 0 ? 400_000 : random.nextInt(60))))
        .limit(count)
        .toList();
  }

  private String generateText(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return new String(bytes, ISO_8859_1);
  }

  private static byte[] writeRecords(List<Map.Entry<String, String>> records, int batchSize) {
    var file = new ByteArrayOutputStream();
    var writer =
        new ResultWriter((bytes, offset, length, _) -> file.write(bytes, offset, length), true);
    var batch = new RecordBatch(0, 0);
    for (Map.Entry<String, String> record : records) {
      byte[] key = record.getKey().getBytes(ISO_8859_1);
      byte[] value = record.getValue().getBytes(ISO_8859_1);
      batch.addRecord(key, 0, key.length, value, 0, value.length);
      if (batch.getRecordCount() == batchSize) {
        batch.flushTo(writer);
      }
    }
    batch.flushTo(writer);
    writer.finish();
    return file.toByteArray();
  }

  private List<Map.Entry<String, String>> readRecords(byte[] content, int splitBytes)
      throws IOException {
    StoragePath path = StoragePath.of(Files.write(directory.resolve("part-00000"), content));
    InputFile file = InputLister.pinInputs(storage, List.of(path)).files().getFirst();
    List<Map.Entry<String, String>> records = new ArrayList<>();
    for (int offset = 0; offset < content.length; offset += splitBytes) {
      var range = new InputSplit.Range(file, offset, Math.min(splitBytes, content.length - offset));
      try (var reader = new ResultReader(storage, range)) {
        for (ResultBlock block = reader.readNext(); block != null; block = reader.readNext()) {
          for (int index = 0; index < block.recordCount(); index++) {
            records.add(
                Map.entry(
                    new String(
                        block.bytes(),
                        block.getKeyOffset(index),
                        block.getKeyLength(index),
                        ISO_8859_1),
                    new String(
                        block.bytes(),
                        block.getValueOffset(index),
                        block.getValueLength(index),
                        ISO_8859_1)));
          }
        }
        assertThat(reader.getProcessedBytes()).isEqualTo(range.length());
      }
    }
    return records;
  }
}
