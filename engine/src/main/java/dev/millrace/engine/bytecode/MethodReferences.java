package dev.millrace.engine.bytecode;

import dev.millrace.api.Job;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * Finds which methods of the job API a loaded class can call, directly or through other classes.
 */
public final class MethodReferences {
  private static final String API_PREFIX = Job.class.getPackageName().replace('.', '/') + "/";

  /** Bounds the time spent on a jar with large libraries. */
  private static final int MAX_CLASS_COUNT = 1000;

  private MethodReferences() {}

  /**
   * Returns whether {@code type}, or a class reachable from it, refers to an API method in {@code
   * methodNames}. Also returns true if more than {@link #MAX_CLASS_COUNT} classes are reachable.
   */
  public static boolean mayCallApiMethod(Class<?> type, Set<String> methodNames) {
    Queue<String> pending = new ArrayDeque<>(List.of(type.getName().replace('.', '/')));
    Set<String> visited = new HashSet<>(pending);
    while (!pending.isEmpty() && visited.size() <= MAX_CLASS_COUNT) {
      for (PoolEntry entry : readConstantPool(type, pending.remove())) {
        if (entry instanceof MemberRefEntry member
            && member.owner().asInternalName().startsWith(API_PREFIX)
            && methodNames.contains(member.name().stringValue())) {
          return true;
        }
        if (entry instanceof ClassEntry referenced
            && isUserClass(referenced.asInternalName())
            && visited.add(referenced.asInternalName())) {
          pending.add(referenced.asInternalName());
        }
      }
    }
    return !pending.isEmpty();
  }

  private static boolean isUserClass(String internalName) {
    return !internalName.startsWith(API_PREFIX)
        && !internalName.startsWith("java/")
        && !internalName.startsWith("[");
  }

  private static Iterable<PoolEntry> readConstantPool(Class<?> origin, String internalName) {
    try (InputStream input = origin.getResourceAsStream("/" + internalName + ".class")) {
      return input == null ? List.of() : ClassFile.of().parse(input.readAllBytes()).constantPool();
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read the class file of " + internalName, exception);
    }
  }
}
