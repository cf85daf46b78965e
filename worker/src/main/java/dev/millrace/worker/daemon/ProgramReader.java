package dev.millrace.worker.daemon;

import dev.millrace.protocol.message.ProgramChecksums;
import dev.millrace.protocol.message.ProgramQuery;
import dev.millrace.protocol.message.WorkerMessage;
import dev.millrace.storage.ProgramFiles;
import dev.millrace.storage.Storage;
import dev.millrace.storage.file.FileStorage;
import dev.millrace.worker.core.Connection;
import dev.millrace.worker.disk.UserDirectories;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Answers each {@link ProgramQuery} on one thread, which a hung mount may block for good. */
final class ProgramReader {
  private static final int MAX_QUEUED_QUERY_COUNT = 100;

  private final @Nullable UserDirectories users;
  private final Executor thread =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(MAX_QUEUED_QUERY_COUNT),
          Thread.ofPlatform().daemon().name("program-reader").factory(),
          new ThreadPoolExecutor.DiscardOldestPolicy());

  /** {@code users} is null unless the worker isolates them. */
  ProgramReader(@Nullable UserDirectories users) {
    this.users = users;
  }

  void answerQuery(ProgramQuery query, Connection connection) {
    thread.execute(
        () -> {
          Storage storage =
              users == null
                  ? new FileStorage()
                  : users.impersonateUser(query.getUser()).applyTo(new FileStorage());
          connection.send(
              WorkerMessage.newBuilder()
                  .setProgramChecksums(
                      ProgramChecksums.newBuilder()
                          .setQueryId(query.getQueryId())
                          .setHost(ProgramFiles.readHostName())
                          .putAllChecksums(
                              ProgramFiles.computeChecksums(storage, query.getPathsList())))
                  .build());
        });
  }
}
