package dev.millrace.systemtests.fault;

import java.io.IOException;
import java.util.function.BooleanSupplier;

/**
 * A fault in progress.
 *
 * @param effect tells whether the fault has visibly affected the cluster
 */
public record ActiveFault(String target, BooleanSupplier effect, IoAction repair) {
  public boolean hasTakenEffect() {
    return effect.getAsBoolean();
  }

  public void heal() throws IOException {
    repair.run();
  }
}
