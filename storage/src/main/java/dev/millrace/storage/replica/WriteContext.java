package dev.millrace.storage.replica;

import dev.millrace.storage.TransferMeter;

/** What the blocks and replicas of one output share. */
record WriteContext(ReplicaWriter writer, NewFile file, WriteWindow window, TransferMeter meter) {}
