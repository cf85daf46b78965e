package dev.millrace.engine.bytecode;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;

/** Finds which methods a loaded class can call directly. */
public final class MethodReferences {
  private MethodReferences() {}

  /**
   * Returns whether {@code type} or a superclass refers to the method {@code name} of {@code
   * owner}.
   */
  public static boolean containsReference(Class<?> type, Class<?> owner, String name) {
    if (type == Object.class) {
      return false;
    }
    try (InputStream input = type.getResourceAsStream("/" + getInternalName(type) + ".class")) {
      if (input != null) {
        for (PoolEntry entry : ClassFile.of().parse(input.readAllBytes()).constantPool()) {
          if (entry instanceof MemberRefEntry member
              && member.name().equalsString(name)
              && member.owner().name().equalsString(getInternalName(owner))) {
            return true;
          }
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read the class file of " + type.getName(), exception);
    }
    return containsReference(type.getSuperclass(), owner, name);
  }

  private static String getInternalName(Class<?> type) {
    return type.getName().replace('.', '/');
  }
}
