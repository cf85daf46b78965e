package dev.millrace.storage.replica;

import dev.millrace.storage.FileRange;
import java.util.List;

/** A range of a file that each of {@code replicas} holds whole. There is at least one replica. */
public record Extent(FileRange range, List<Replica> replicas) {}
