package dev.millrace.engine.sort;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.memory.ByteArrays;
import dev.millrace.engine.memory.TaskMemory;
import dev.millrace.engine.program.PartitionHash;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class KeyTableTest {
  @Test
  void keysOfOnePartitionSpreadOverAllSlots() {
    byte[] key = new byte[Long.BYTES + TaskMemory.PADDING_BYTES];
    Set<Integer> slotIndexes = new HashSet<>();
    int keyCount = 0;
    for (long number = 0; keyCount < 1000; number++) {
      ByteArrays.setLong(key, 0, number);
      if (PartitionHash.getPartition(key, 0, Long.BYTES, 8192) == 0) {
        slotIndexes.add(KeyTable.hashKey(key, 0, Long.BYTES) & 8191);
        keyCount++;
      }
    }
    // Uniform hashing gives 941 on average.
    assertThat(slotIndexes).hasSizeGreaterThan(900);
  }

  @Test
  void findsOnlyTheLatestEntryOfAKeyWhenHashesCluster() {
    var random = new Random(1);
    byte[] key = new byte[Long.BYTES + TaskMemory.PADDING_BYTES];
    for (int trial = 0; trial < 300; trial++) {
      var entries = new KeyEntries(new TaskMemory(1 << 20), 2000);
      var table = new KeyTable(entries, 2000);
      int[] hashes = random.ints(100, -20, 20).toArray();
      int[] latestAddresses = new int[hashes.length];
      for (int step = 0; step < 2000; step++) {
        int number = random.nextInt(hashes.length);
        ByteArrays.setLong(key, 0, number);
        int address = table.findEntry(hashes[number], key, 0, Long.BYTES);
        if (address == PageArena.NO_ADDRESS) {
          latestAddresses[number] = entries.addEntry(0, key, 0, Long.BYTES, 0);
          table.putEntry(hashes[number], latestAddresses[number]);
        } else {
          assertThat(address).isEqualTo(latestAddresses[number]);
        }
      }
    }
  }

  @Test
  void equalHashesNeverMatchDifferentKeys() {
    var entries = new KeyEntries(new TaskMemory(1 << 20), 1000);
    var table = new KeyTable(entries, 1000);
    for (int length = 0; length < 80; length++) {
      byte[] key = new byte[length + 1 + TaskMemory.PADDING_BYTES];
      assertThat(table.findEntry(7, key, 0, length)).isEqualTo(PageArena.NO_ADDRESS);
      int address = entries.addEntry(0, key, 0, length, 0);
      table.putEntry(7, address);

      for (int index = 0; index < length; index++) {
        key[index] = 1;
        assertThat(table.findEntry(7, key, 0, length)).isEqualTo(PageArena.NO_ADDRESS);
        key[index] = 0;
      }
      key[length] = 1;
      assertThat(entries.hasKey(address, key, 0, length)).as("ignores padding").isTrue();
    }
  }
}
