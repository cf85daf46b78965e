package dev.millrace.cli.compile;

import com.sun.source.tree.ClassTree;
import com.sun.source.tree.MemberReferenceTree;
import com.sun.source.tree.MemberSelectTree;
import com.sun.source.tree.MethodInvocationTree;
import com.sun.source.tree.Tree;
import com.sun.source.util.JavacTask;
import com.sun.source.util.TreePath;
import dev.millrace.api.Text;
import dev.millrace.runtime.bytecode.TextComparisons;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import javax.lang.model.element.ExecutableElement;
import javax.lang.model.element.Modifier;
import javax.lang.model.element.TypeElement;
import javax.lang.model.type.ArrayType;
import javax.lang.model.type.DeclaredType;
import javax.lang.model.type.ExecutableType;
import javax.lang.model.type.TypeMirror;
import javax.lang.model.type.TypeVariable;
import javax.lang.model.type.WildcardType;
import javax.lang.model.util.ElementFilter;
import javax.tools.Diagnostic;
import org.jspecify.annotations.Nullable;

/**
 * Makes it a compile error to compare a {@code Text} with a {@code String}, or to look one up among
 * the other. {@code TextChecks} covers what the static types do not show.
 */
final class TextComparisonCheck extends AnalyzedTreeScanner {
  private static final Set<String> UTILITY_CLASSES =
      Set.of(
          "java.util.Objects",
          "java.util.Arrays",
          "java.util.Collections",
          Predicate.class.getName(),
          "com.google.common.base.Objects",
          "com.google.common.collect.Iterables",
          "com.google.common.collect.Sets",
          "org.apache.commons.lang3.ArrayUtils");

  /** A method of a Guava type that is no collection; each argument has a type argument's index. */
  private record GuavaLookup(String typeName, String methodPattern, List<Integer> typeIndexes) {}

  private static final List<GuavaLookup> GUAVA_LOOKUPS =
      List.of(
          new GuavaLookup("collect.Table", "get|contains|remove|containsRow", List.of(0, 1)),
          new GuavaLookup("collect.Table", "containsColumn", List.of(1)),
          new GuavaLookup("collect.Table", "containsValue", List.of(2)),
          new GuavaLookup("collect.Multimap", "contains(Key|Entry)|remove(All)?", List.of(0, 1)),
          new GuavaLookup("collect.Multimap", "containsValue", List.of(1)),
          new GuavaLookup("cache.Cache", "getIfPresent|invalidate", List.of(0)));

  /** Ends the descent into a recursive type. */
  private static final int MAX_TYPE_DEPTH = 6;

  TextComparisonCheck(JavacTask task) {
    super(task);
  }

  @Override
  public @Nullable Void visitMethodInvocation(MethodInvocationTree call, @Nullable Void unused) {
    if (trees.getElement(getCurrentPath()) instanceof ExecutableElement method) {
      List<@Nullable TypeMirror> operands = new ArrayList<>();
      if (!isStatic(method)) {
        operands.add(
            call.getMethodSelect() instanceof MemberSelectTree select
                ? getType(select.getExpression())
                : findEnclosingType(method));
      }
      call.getArguments().forEach(argument -> operands.add(getType(argument)));
      if (isStatic(method) && method.getSimpleName().contentEquals("isEqual")) {
        operands.add(findTypeArgument(getType(call), Predicate.class, 0));
      }
      checkCall(call, method, operands);
    }
    return super.visitMethodInvocation(call, null);
  }

  @Override
  public @Nullable Void visitMemberReference(MemberReferenceTree reference, @Nullable Void unused) {
    if (trees.getElement(getCurrentPath()) instanceof ExecutableElement method
        && getType(reference) instanceof DeclaredType function) {
      List<@Nullable TypeMirror> operands = new ArrayList<>();
      ElementFilter.methodsIn(task.getElements().getAllMembers((TypeElement) function.asElement()))
          .stream()
          .filter(member -> member.getModifiers().contains(Modifier.ABSTRACT))
          .filter(member -> !overridesObjectMethod(member))
          .findFirst()
          .ifPresent(
              member ->
                  operands.addAll(
                      ((ExecutableType) task.getTypes().asMemberOf(function, member))
                          .getParameterTypes()));
      if (!isStatic(method) && operands.size() == method.getParameters().size()) {
        operands.addFirst(getType(reference.getQualifierExpression()));
      }
      checkCall(reference, method, operands);
    }
    return super.visitMemberReference(reference, null);
  }

  /** {@code operands} has the type of the receiver, if there is one, and those of the arguments. */
  private void checkCall(Tree call, ExecutableElement method, List<@Nullable TypeMirror> operands) {
    if (operands.size() >= 2
        && isStandard(method)
        && comparesTextWithString(method.getSimpleName().toString(), operands)) {
      trees.printMessage(
          Diagnostic.Kind.ERROR,
          TextComparisons.MESSAGE,
          call,
          getCurrentPath().getCompilationUnit());
    }
  }

  private static boolean overridesObjectMethod(ExecutableElement method) {
    return Set.of("equals(java.lang.Object)", "hashCode()", "toString()")
        .contains(method.toString());
  }

  /** Excludes a job's own overloads and overrides, which may convert. */
  private static boolean isStandard(ExecutableElement method) {
    String owner = Objects.requireNonNull(method.getEnclosingElement()).toString();
    return isStatic(method)
        ? UTILITY_CLASSES.contains(owner)
        : owner.matches("(java|dev\\.millrace\\.api|com\\.google\\.common)\\..*")
            && !method.getParameters().isEmpty()
            && method
                .getParameters()
                .getFirst()
                .asType()
                .toString()
                .matches("java\\.lang\\..*Object|java\\.util\\.Collection<\\?>");
  }

  private boolean comparesTextWithString(String methodName, List<@Nullable TypeMirror> operands) {
    TypeMirror first = operands.get(0);
    TypeMirror second = operands.get(1);
    if (GUAVA_LOOKUPS.stream()
        .anyMatch(
            lookup -> methodName.matches(lookup.methodPattern()) && missesKey(lookup, operands))) {
      return true;
    }
    TypeMirror element =
        first instanceof ArrayType array
            ? array.getComponentType()
            : findTypeArgument(first, Collection.class, 0);
    TypeMirror value = findTypeArgument(first, Map.class, 1);
    return switch (methodName) {
      case "equals", "equal", "deepEquals", "isEqual" -> areIncomparable(first, second);
      case "contains",
          "containsKey",
          "get",
          "getOrDefault",
          "remove",
          "indexOf",
          "lastIndexOf",
          "frequency",
          "count",
          "search",
          "removeFirstOccurrence",
          "removeLastOccurrence" ->
          areIncomparable(element, second)
              || areIncomparable(findTypeArgument(first, Map.class, 0), second)
              || (methodName.equals("remove")
                  && operands.size() == 3
                  && areIncomparable(value, operands.get(2)));
      case "containsValue" -> areIncomparable(value, second);
      case "containsAll",
          "removeAll",
          "retainAll",
          "disjoint",
          "intersection",
          "difference",
          "indexOfSubList",
          "lastIndexOfSubList" ->
          areIncomparable(element, findTypeArgument(second, Collection.class, 0));
      default -> false;
    };
  }

  private boolean missesKey(GuavaLookup lookup, List<@Nullable TypeMirror> operands) {
    String typeName = "com.google.common." + lookup.typeName();
    return IntStream.range(0, Math.min(lookup.typeIndexes().size(), operands.size() - 1))
        .anyMatch(
            index ->
                areIncomparable(
                    findTypeArgument(operands.get(0), typeName, lookup.typeIndexes().get(index)),
                    operands.get(index + 1)));
  }

  /** Returns whether one type has a Text where the other has a String. */
  private boolean areIncomparable(@Nullable TypeMirror first, @Nullable TypeMirror second) {
    return areIncomparable(first, second, 0);
  }

  private boolean areIncomparable(
      @Nullable TypeMirror firstType, @Nullable TypeMirror secondType, int depth) {
    if (firstType instanceof ArrayType first && secondType instanceof ArrayType second) {
      return areIncomparable(first.getComponentType(), second.getComponentType(), depth);
    }
    if (depth > MAX_TYPE_DEPTH
        || !(findBound(firstType) instanceof DeclaredType first
            && findBound(secondType) instanceof DeclaredType second)) {
      return false;
    }
    if (List.of(getName(first), getName(second))
        .containsAll(List.of(Text.class.getName(), String.class.getName()))) {
      return true;
    }
    // A job's own generic class may convert in its equals.
    for (Class<?> container :
        List.of(Collection.class, Map.class, Map.Entry.class, Optional.class)) {
      for (int index = 0; index < container.getTypeParameters().length; index++) {
        if (areIncomparable(
            findTypeArgument(first, container, index),
            findTypeArgument(second, container, index),
            depth + 1)) {
          return true;
        }
      }
    }
    return false;
  }

  private @Nullable TypeMirror findTypeArgument(
      @Nullable TypeMirror type, Class<?> supertype, int index) {
    return findTypeArgument(type, String.valueOf(supertype.getCanonicalName()), index);
  }

  private @Nullable TypeMirror findTypeArgument(
      @Nullable TypeMirror type, String supertype, int index) {
    if (!(findBound(type) instanceof DeclaredType declared)) {
      return null;
    }
    if (getName(declared).equals(supertype)) {
      return declared.getTypeArguments().isEmpty() ? null : declared.getTypeArguments().get(index);
    }
    return task.getTypes().directSupertypes(declared).stream()
        .map(parent -> findTypeArgument(parent, supertype, index))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Returns the type of the implicit receiver of {@code method}. */
  private @Nullable TypeMirror findEnclosingType(ExecutableElement method) {
    TypeMirror owner =
        task.getTypes().erasure(Objects.requireNonNull(method.getEnclosingElement()).asType());
    for (TreePath path = getCurrentPath(); path != null; path = path.getParentPath()) {
      if (path.getLeaf() instanceof ClassTree
          && trees.getElement(path) instanceof TypeElement type
          && task.getTypes().isSubtype(type.asType(), owner)) {
        return type.asType();
      }
    }
    return null;
  }

  private @Nullable TypeMirror getType(Tree expression) {
    return trees.getTypeMirror(new TreePath(getCurrentPath(), expression));
  }

  private static @Nullable TypeMirror findBound(@Nullable TypeMirror type) {
    return switch (type) {
      case TypeVariable variable -> findBound(variable.getUpperBound());
      case WildcardType wildcard -> findBound(wildcard.getExtendsBound());
      case null, default -> type;
    };
  }

  private static String getName(DeclaredType type) {
    return type.asElement().toString();
  }

  private static boolean isStatic(ExecutableElement method) {
    return method.getModifiers().contains(Modifier.STATIC);
  }
}
