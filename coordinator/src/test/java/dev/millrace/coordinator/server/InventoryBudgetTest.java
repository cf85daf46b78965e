package dev.millrace.coordinator.server;

import static org.awaitility.Awaitility.await;

import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class InventoryBudgetTest {
  @Test
  void onlyTheOldestInventoryExceedsTheLimit() throws Exception {
    var budget = new InventoryBudget(100);
    budget.addPart(1, 60);
    var second =
        new FutureTask<Void>(
            () -> {
              budget.addPart(2, 60);
              return null;
            });
    Thread thread = Thread.ofPlatform().daemon().start(second);
    await().forever().until(() -> thread.getState() == Thread.State.WAITING);

    budget.addPart(1, 1_000);
    budget.releaseInventory(1);

    second.get();
  }
}
