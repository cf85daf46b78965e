package dev.millrace.runtime.bytecode;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/** The parsed classes of a jar. A malformed class causes an IllegalArgumentException. */
public final class JarClasses {
  private static final String CLASS_SUFFIX = ".class";
  private static final int MAX_CLASS_BYTES = 16 << 20;

  private static final Set<String> JOB_INTERFACES =
      Set.of(
          "dev/millrace/api/Mapper",
          "dev/millrace/api/Job",
          "dev/millrace/api/SumJob",
          "dev/millrace/api/MapOnlyJob");

  private final Map<String, ClassModel> classes = new TreeMap<>();

  private JarClasses() {}

  /** Reads the classes whose names {@code filter} accepts. */
  public static JarClasses readJar(Path jar, Predicate<String> filter) throws IOException {
    var result = new JarClasses();
    try (var zip = new ZipFile(jar.toFile())) {
      for (ZipEntry entry : Collections.list(zip.entries())) {
        String entryName = entry.getName();
        if (entryName.endsWith(CLASS_SUFFIX) && !entryName.endsWith("-info.class")) {
          String name = entryName.substring(0, entryName.length() - CLASS_SUFFIX.length());
          if (filter.test(name)) {
            result.classes.put(name, parseClass(zip, entry));
          }
        }
      }
    }
    return result;
  }

  private static ClassModel parseClass(ZipFile zip, ZipEntry entry) throws IOException {
    try (InputStream input = zip.getInputStream(entry)) {
      byte[] classFile = input.readNBytes(MAX_CLASS_BYTES + 1);
      if (classFile.length > MAX_CLASS_BYTES) {
        throw new ZipException(entry.getName() + " exceeds " + MAX_CLASS_BYTES + " bytes");
      }
      return ClassFile.of().parse(classFile);
    }
  }

  public static List<CodeElement> getInstructions(MethodModel method) {
    return method.code().isPresent() ? method.code().get().elementList() : List.of();
  }

  public Collection<ClassModel> getClasses() {
    return classes.values();
  }

  public List<String> getBinaryNames() {
    return classes.keySet().stream().map(name -> name.replace('/', '.')).toList();
  }

  public @Nullable ClassModel findClass(String name) {
    return classes.get(name);
  }

  public boolean implementsJob(String name) {
    return !Collections.disjoint(findSupertypes(name), JOB_INTERFACES);
  }

  /** Returns whether some class is not stored under its own name, as in a multi-release jar. */
  boolean hasRelocatedClasses() {
    for (Map.Entry<String, ClassModel> entry : classes.entrySet()) {
      if (!entry.getValue().thisClass().name().equalsString(entry.getKey())) {
        return true;
      }
    }
    return false;
  }

  /** Returns {@code name} and its supertypes, without those of classes outside the jar. */
  public Set<String> findSupertypes(String name) {
    Set<String> supertypes = new LinkedHashSet<>();
    addSupertypes(name, supertypes);
    return supertypes;
  }

  private void addSupertypes(String name, Set<String> supertypes) {
    ClassModel model = classes.get(name);
    if (supertypes.add(name) && model != null) {
      model.superclass().ifPresent(entry -> addSupertypes(entry.asInternalName(), supertypes));
      model.interfaces().forEach(entry -> addSupertypes(entry.asInternalName(), supertypes));
    }
  }

  /** Returns the methods that {@code element} calls, or passes to a bootstrap method as handles. */
  static List<MemberRefEntry> listCallees(CodeElement element) {
    return switch (element) {
      case InvokeInstruction call -> List.of(call.method());
      case InvokeDynamicInstruction call ->
          call.invokedynamic().bootstrap().arguments().stream()
              .filter(MethodHandleEntry.class::isInstance)
              .map(handle -> ((MethodHandleEntry) handle).reference())
              .toList();
      default -> List.of();
    };
  }
}
