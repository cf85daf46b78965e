package dev.millrace.cli.cluster;

import java.util.Locale;

/** The kinds of process in a local cluster. */
enum NodeRole {
  NAMENODE,
  DATANODE,
  S3,
  COORDINATOR,
  WORKER;

  String getCommandName() {
    return name().toLowerCase(Locale.ROOT);
  }

  String formatId(int index) {
    return this == NAMENODE || this == S3 ? getCommandName() : getCommandName() + "-" + index;
  }
}
