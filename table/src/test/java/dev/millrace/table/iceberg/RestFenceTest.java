package dev.millrace.table.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.protocol.log.JobPlan;
import dev.millrace.protocol.message.TableOutput;
import dev.millrace.storage.StoragePath;
import dev.millrace.table.StorageResult;
import dev.millrace.table.catalog.TableUri;
import dev.millrace.table.catalog.WriteMode;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.rest.CatalogHandlers;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gives the reference REST server's handler a commit request after its job was aborted. */
class RestFenceTest {
  private TestLake lake;

  @BeforeEach
  void openCatalog(@TempDir Path directory) throws IOException {
    lake = new TestLake(directory);
  }

  @AfterEach
  void closeCatalog() {
    lake.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void refusesAFencedRequestAfterARollback(int formatVersion) throws IOException {
    assertRefusedAfterRollback(formatVersion);
  }

  /** The server's handler would accept that request, because format 1 has no sequence numbers. */
  @Test
  void refusesAJobForATableOfFormat1() throws IOException {
    createTable(1);
    var restCatalog =
        (Catalog)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Catalog.class},
                (_, _, _) -> lake.loadTable());
    var planner =
        new OutputPlanner(
            restCatalog, TableUri.parse(TestLake.TABLE_URI), TableOutput.getDefaultInstance());

    assertThatThrownBy(() -> planner.planOutput(false)).hasMessageContaining("format-version to 2");
  }

  private void createTable(int formatVersion) {
    var schema = new Schema(Types.NestedField.optional(1, "day", Types.IntegerType.get()));
    lake.catalog.createTable(
        TestLake.TABLE,
        schema,
        PartitionSpec.builderFor(schema).identity("day").build(),
        Map.of("format-version", String.valueOf(formatVersion)));
  }

  private void assertRefusedAfterRollback(int formatVersion) throws IOException {
    createTable(formatVersion);
    lake.appendFile("old", 1);
    long baseId = lake.loadTable().currentSnapshot().snapshotId();
    JobPlan plan = lake.assembleJob(TestLake.createRequest("new", WriteMode.APPEND, ""), 1);
    UpdateTableRequest request = captureRequest(plan);

    assertThat(lake.committer.abortCommit(plan, 0, "")).isEqualTo(new StorageResult.Aborted(""));
    lake.committer.deleteStaging(plan);
    lake.loadTable().manageSnapshots().rollbackTo(baseId).commit();

    assertThatThrownBy(() -> CatalogHandlers.updateTable(lake.catalog, TestLake.TABLE, request))
        .hasMessageContaining("sequence number");
    assertThat(lake.listLiveNames()).containsExactly("old");
  }

  /** Starts the commit of {@code plan}, and returns its request in place of sending it. */
  private UpdateTableRequest captureRequest(JobPlan plan) throws IOException {
    List<UpdateTableRequest> requests = new ArrayList<>();
    TableOperations stored = ((BaseTable) lake.loadTable()).operations();
    var delayed =
        new StaticTableOperations(stored.current(), stored.io()) {
          @Override
          public void commit(TableMetadata base, TableMetadata updated) {
            requests.add(
                new UpdateTableRequest(
                    UpdateRequirements.forUpdateTable(base, updated.changes()), updated.changes()));
            throw new CommitStateUnknownException(new TimeoutException());
          }

          @Override
          public String metadataFileLocation(String name) {
            return stored.metadataFileLocation(name);
          }
        };
    var catalog =
        (Catalog)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Catalog.class},
                (_, _, _) -> new BaseTable(delayed, "bills"));
    var commit =
        new TableCommit(
            catalog,
            TableUri.parse(TestLake.TABLE_URI),
            plan.getTableOutput(),
            new TableStaging(lake.storage, StoragePath.parse(plan.getStagingUri())));

    assertThatThrownBy(() -> commit.commitRound(0)).isInstanceOf(CommitStateUnknownException.class);
    return requests.getFirst();
  }
}
