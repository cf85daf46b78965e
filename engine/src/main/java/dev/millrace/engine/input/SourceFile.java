package dev.millrace.engine.input;

import org.jspecify.annotations.Nullable;

/**
 * The file that a chunk came from. All chunks of one file range share one instance.
 *
 * @param uri the file's URI in the manifest
 * @param path the file's name for users and user code
 * @param header the file's first non-blank line without its terminator, or null when the job has no
 *     header option. No chunk contains it.
 */
@SuppressWarnings("ArrayRecordComponent") // Never modified or compared.
public record SourceFile(String uri, String path, byte @Nullable [] header) {}
