package dev.millrace.cli.cluster;

import java.util.Locale;

/** The kinds of process in a local cluster. */
enum NodeRole {
  NAMENODE,
  DATANODE,
  COORDINATOR,
  WORKER;

  String getCommandName() {
    return name().toLowerCase(Locale.ROOT);
  }

  String formatId(int index) {
    return this == NAMENODE ? getCommandName() : getCommandName() + "-" + index;
  }
}
