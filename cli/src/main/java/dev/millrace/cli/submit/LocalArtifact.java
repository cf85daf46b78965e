package dev.millrace.cli.submit;

import java.nio.file.Path;

/** A file on the client that is uploaded with the job and that tasks see as {@code name}. */
public record LocalArtifact(String name, Path path, boolean executable) {}
