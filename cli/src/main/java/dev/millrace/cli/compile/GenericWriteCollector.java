package dev.millrace.cli.compile;

import com.sun.source.tree.ClassTree;
import com.sun.source.tree.CompilationUnitTree;
import com.sun.source.tree.MethodInvocationTree;
import com.sun.source.util.JavacTask;
import com.sun.source.util.SourcePositions;
import com.sun.source.util.TreePath;
import dev.millrace.api.Output;
import dev.millrace.runtime.bytecode.GenericWrite;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import javax.lang.model.element.Element;
import javax.lang.model.element.ExecutableElement;
import javax.lang.model.element.TypeElement;
import javax.lang.model.type.ArrayType;
import javax.lang.model.type.PrimitiveType;
import javax.lang.model.type.TypeKind;
import javax.lang.model.type.TypeMirror;
import javax.lang.model.type.TypeVariable;
import org.jspecify.annotations.Nullable;

/** Collects the argument types of the calls of {@code Output.write}. */
final class GenericWriteCollector extends AnalyzedTreeScanner {
  private final List<GenericWrite> writes = new ArrayList<>();
  private boolean hasErasedArgument;

  GenericWriteCollector(JavacTask task) {
    super(task);
  }

  /** Returns no call if the bytecode has the types of all arguments. */
  List<GenericWrite> listWrites() {
    return hasErasedArgument ? List.copyOf(writes) : List.of();
  }

  @Override
  public @Nullable Void visitMethodInvocation(MethodInvocationTree call, @Nullable Void unused) {
    if (trees.getElement(getCurrentPath()) instanceof ExecutableElement method
        && method.getSimpleName().contentEquals("write")
        && Objects.requireNonNull(method.getEnclosingElement())
            .toString()
            .equals(Output.class.getName())) {
      addWrite(call);
    }
    return super.visitMethodInvocation(call, null);
  }

  private void addWrite(MethodInvocationTree call) {
    List<TreePath> arguments =
        call.getArguments().stream().map(tree -> new TreePath(getCurrentPath(), tree)).toList();
    hasErasedArgument |=
        arguments.stream().map(trees::getElement).anyMatch(GenericWriteCollector::hasGenericType);
    TreePath enclosingClass = getCurrentPath();
    while (!(enclosingClass.getLeaf() instanceof ClassTree)) {
      enclosingClass = Objects.requireNonNull(enclosingClass.getParentPath());
    }
    if (trees.getElement(enclosingClass) instanceof TypeElement caller) {
      CompilationUnitTree unit = getCurrentPath().getCompilationUnit();
      SourcePositions positions = trees.getSourcePositions();
      writes.add(
          new GenericWrite(
              getBinaryName(caller),
              (int) unit.getLineMap().getLineNumber(positions.getStartPosition(unit, call)),
              (int) unit.getLineMap().getLineNumber(positions.getEndPosition(unit, call)),
              arguments.stream().map(trees::getTypeMirror).map(this::describeType).toList()));
    }
  }

  private static boolean hasGenericType(@Nullable Element member) {
    return member instanceof ExecutableElement method
        ? method.getReturnType() instanceof TypeVariable
        : member != null && member.getKind().isField() && member.asType() instanceof TypeVariable;
  }

  /** Returns Object for a type that gives no columns. */
  private ClassDesc describeType(@Nullable TypeMirror type) {
    if (type == null) {
      return ConstantDescs.CD_Object;
    }
    if (type.getKind().isPrimitive()) {
      return describeType(task.getTypes().boxedClass((PrimitiveType) type).asType());
    }
    return switch (type.getKind()) {
      case DECLARED -> ClassDesc.of(getBinaryName((TypeElement) task.getTypes().asElement(type)));
      case TYPEVAR -> describeType(((TypeVariable) type).getUpperBound());
      case ARRAY ->
          ((ArrayType) type).getComponentType().getKind() == TypeKind.BYTE
              ? ConstantDescs.CD_byte.arrayType()
              : ConstantDescs.CD_Object;
      default -> ConstantDescs.CD_Object;
    };
  }

  private String getBinaryName(TypeElement type) {
    return task.getElements().getBinaryName(type).toString();
  }
}
