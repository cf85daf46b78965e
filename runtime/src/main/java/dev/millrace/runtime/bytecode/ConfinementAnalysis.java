package dev.millrace.runtime.bytecode;

import java.io.IOException;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.ExceptionCatch;
import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * Proves that a jar calls nothing that can read its host: no file, process, network, environment,
 * clock, source of randomness, reflection or library. Nor can it catch an error such as {@link
 * OutOfMemoryError}, which depends on the host too. A jar that fails the proof may still be
 * confined.
 */
public final class ConfinementAnalysis {
  /** Classes that cannot read the host, besides those that {@link StateAnalysis} accepts. */
  private static final Pattern HARMLESS_CLASS =
      Pattern.compile(
          "java/lang/\\w*Error|java/lang/(AutoCloseable|Cloneable|StringBuffer)"
              + "|java/io/(IOException|UncheckedIOException|Serializable)|java/net/URLEncoder"
              + "|java/util/concurrent/(ConcurrentHashMap|TimeUnit|atomic/Atomic(Integer|Long))"
              + "|java/util/zip/CRC32C?");

  /** The members of the accepted classes that read the host, as owner, name and descriptor. */
  private static final Pattern HOST_MEMBER =
      Pattern.compile(
          String.join(
              "|",
              // Files and the state of a pipe.
              "java/util/Formatter\\.<init>\\(Ljava/lang/String;",
              "java/io/PrintStream\\.(<init>|checkError)",
              "java/.*\\(.*Ljava/(io/File|nio/file/Path);",
              "dev/millrace/api/SideFile\\.getPath|java/net/URI\\.toURL|java/util/\\w+\\.getBundle",
              // The processors and the garbage collector.
              "java/nio/ByteOrder\\.nativeOrder|java/util/WeakHashMap\\.",
              "java/util/(stream/StreamSupport\\.|[\\w/]+\\.parallel)",
              // System properties.
              "java/lang/(Boolean\\.getBoolean|Integer\\.getInteger|Long\\.getLong)",
              // Clocks.
              "java/time/(Clock\\.|InstantSource\\.|\\w+\\.now)",
              "java/util/(\\w*Calendar\\.(getInstance|<init>)|Date\\.<init>\\(\\))",
              // The century of a two-digit year depends on the clock.
              "java/text/\\w*DateFormat\\.(<init>|get\\w*Instance)",
              // Random numbers without a seed.
              "java/lang/(Strict)?Math\\.random",
              "java/util/(UUID\\.randomUUID|(Splittable)?Random\\.<init>\\(\\))",
              "java/util/Collections\\.shuffle\\(Ljava/util/List;\\)"));

  private static final Pattern ERROR_CLASS = Pattern.compile("java/lang/(Throwable|\\w*Error)");

  private final JarClasses classes;
  private final StateAnalysis stateAnalysis;

  private ConfinementAnalysis(JarClasses classes) {
    this.classes = classes;
    this.stateAnalysis = new StateAnalysis(classes);
  }

  /** Returns true only if no class of {@code jar} can read the host or call a library. */
  public static boolean isConfined(Path jar) throws IOException {
    JarClasses classes = JarClasses.readJar(jar, _ -> true);
    return !classes.hasRelocatedClasses()
        && classes.getClasses().stream().allMatch(new ConfinementAnalysis(classes)::isConfined);
  }

  private boolean isConfined(ClassModel model) {
    return !InstructionRewriter.refersTo(model, member -> !isConfined(member))
        && !catchesError(model)
        && classes.findSupertypes(model.thisClass().asInternalName()).stream()
            .allMatch(name -> stateAnalysis.isConfinedClass(name) || isHarmless(name));
  }

  /** A handler without a type, as for {@code finally}, can replace or discard an error too. */
  private static boolean catchesError(ClassModel model) {
    return model.methods().stream()
        .flatMap(method -> method.code().stream())
        .flatMap(code -> code.exceptionHandlers().stream())
        .map(ExceptionCatch::catchType)
        .map(type -> type.map(ClassEntry::asInternalName).orElse("java/lang/Throwable"))
        .anyMatch(ERROR_CLASS.asMatchPredicate());
  }

  private boolean isConfined(MemberRefEntry member) {
    String owner = member.owner().asInternalName();
    String signature = "." + member.name().stringValue() + member.type().stringValue();
    return (stateAnalysis.isConfinedMember(member) || isHarmless(owner))
        && classes.findSupertypes(owner).stream()
            .noneMatch(name -> HOST_MEMBER.matcher(name + signature).lookingAt());
  }

  private static boolean isHarmless(String className) {
    return HARMLESS_CLASS.matcher(className).matches();
  }
}
