package com.acme;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.util.Native;
import dev.millrace.api.*;

/** Loads a library's native code from a fixed path, after each reload of its classes. */
public class JniJob implements Job<String, String> {
  private static boolean isLoaded;

  public void setUp(JobContext context) {
    if (!isLoaded) {
      System.load(context.loadSideFile("side", file -> file.getPath().toAbsolutePath().toString()));
      Native.assumeLoaded();
      isLoaded = true;
    }
  }

  public void map(Line line, Emitter<String, String> output) {
    output.emit(line.toString(), "" + Zstd.compressBound(line.toString().length()));
  }

  public void reduce(String key, Iterable<String> values, Output output) {
    values.forEach(output::write);
  }
}
