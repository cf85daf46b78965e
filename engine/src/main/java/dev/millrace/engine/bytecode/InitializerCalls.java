package dev.millrace.engine.bytecode;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Follows the calls of an own class's static initializer through the own classes. */
public final class InitializerCalls {
  /** Arrays, the JDK, the API, and libraries in whose static fields a task stores nothing. */
  private static final Pattern STATELESS_OWNER =
      Pattern.compile(
          "\\[|(javax?|jdk|dev/millrace/api|kotlin|scala|com/google/(common|protobuf|gson)"
              + "|com/fasterxml/jackson|tools/jackson|org/(slf4j|apache/logging|apache/avro|joda|json)"
              + "|com/(maxmind|opencsv|univocity)|ua_parser"
              + "|org/apache/commons/(logging|lang3|text|csv|codec))/");

  /** Members of the JDK that lead to a library's objects. */
  private static final Pattern LIBRARY_LOOKUP =
      Pattern.compile("java/(sql/DriverManager|util/ServiceLoader)");

  /** What the initializers of constants and enums commonly use. */
  private static final Pattern PURE_MEMBER =
      Pattern.compile(
          "java/lang/(Enum|Object|Record)\\.<init>|java/lang/(Integer|Long|Double)\\.valueOf|java/math/"
              + "|java/util/regex/Pattern\\.compile|(java/util/List|dev/millrace/api/Text)\\.of\\(");

  /** {@code signature} is the member's name and descriptor. */
  private record Member(String owner, String signature) {}

  private InitializerCalls() {}

  /**
   * Returns whether the initializer of {@code className} may read or change a library's state.
   *
   * @param classes finds a class by its internal name
   */
  public static boolean usesLibrary(
      String className, OwnClasses ownClasses, Function<String, Optional<ClassModel>> classes) {
    var initializer = new Member(className.replace('.', '/'), "<clinit>()V");
    return reachesLibrary(List.of(initializer), ownClasses, classes);
  }

  /** Like {@link #usesLibrary}, for all methods of the class. */
  public static boolean usesLibraryInAnyMethod(
      String className, OwnClasses ownClasses, Function<String, Optional<ClassModel>> classes) {
    String owner = className.replace('.', '/');
    List<Member> methods =
        classes.apply(owner).stream()
            .flatMap(model -> model.methods().stream())
            .map(
                method ->
                    new Member(owner, method.methodName().stringValue() + method.methodType()))
            .toList();
    return reachesLibrary(methods, ownClasses, classes);
  }

  private static boolean reachesLibrary(
      List<Member> roots, OwnClasses ownClasses, Function<String, Optional<ClassModel>> classes) {
    Queue<Member> pending = new ArrayDeque<>(roots);
    Set<Member> visited = new HashSet<>();
    while (!pending.isEmpty()) {
      Member member = pending.remove();
      if (LIBRARY_LOOKUP.matcher(member.owner()).matches()) {
        return true;
      }
      if (visited.add(member) && !STATELESS_OWNER.matcher(member.owner()).lookingAt()) {
        Optional<ClassModel> model = classes.apply(member.owner());
        if (model.isPresent() && !ownClasses.contains(member.owner())) {
          return true;
        }
        model.ifPresent(owner -> listSuccessors(owner, member.signature()).forEach(pending::add));
      }
    }
    return false;
  }

  /** Returns whether an initializer uses only its class's members and {@link #PURE_MEMBER}s. */
  public static boolean isSelfContained(ClassModel model) {
    String owner = model.thisClass().asInternalName();
    Queue<Member> pending = new ArrayDeque<>(List.of(new Member(owner, "<clinit>()V")));
    Set<Member> visited = new HashSet<>();
    while (!pending.isEmpty()) {
      Member member = pending.remove();
      if (!member.owner().equals(owner)) {
        if (!PURE_MEMBER.matcher(member.owner() + "." + member.signature()).lookingAt()) {
          return false;
        }
      } else if (visited.add(member)) {
        listSuccessors(model, member.signature()).forEach(pending::add);
      }
    }
    return true;
  }

  /** Lists the members that a method uses, or the superclass's member if it is inherited. */
  private static Stream<Member> listSuccessors(ClassModel owner, String signature) {
    for (MethodModel method : owner.methods()) {
      if (signature.equals(method.methodName().stringValue() + method.methodType())) {
        return JarClasses.getInstructions(method).stream()
            .flatMap(InitializerCalls::listReferences)
            .map(
                used ->
                    new Member(
                        used.owner().asInternalName(), used.name().stringValue() + used.type()));
      }
    }
    boolean isField =
        owner.fields().stream()
            .anyMatch(
                field -> signature.equals(field.fieldName().stringValue() + field.fieldType()));
    return isField
        ? Stream.of()
        : owner.superclass().map(parent -> new Member(parent.asInternalName(), signature)).stream();
  }

  private static Stream<MemberRefEntry> listReferences(CodeElement element) {
    return switch (element) {
      case InvokeInstruction call -> Stream.of(call.method());
      case FieldInstruction access -> Stream.of(access.field());
      case InvokeDynamicInstruction call ->
          call.invokedynamic().bootstrap().arguments().stream()
              .filter(MethodHandleEntry.class::isInstance)
              .map(argument -> ((MethodHandleEntry) argument).reference());
      default -> Stream.of();
    };
  }
}
