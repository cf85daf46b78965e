package dev.millrace.cli.support;

import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.routing.RoutingStorage;

/** Deletes the storage URI that is its only argument, for a {@link Watchdog}. */
final class DeletePathMain {
  private DeletePathMain() {}

  public static void main(String[] arguments) throws StorageException {
    try (var storage = new RoutingStorage()) {
      storage.deleteRecursively(StoragePath.parse(arguments[0]));
    }
  }
}
