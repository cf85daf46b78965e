package dev.millrace.runtime.bytecode;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.util.List;

/** Replaces a pattern of adjacent code elements by code that may branch. */
public abstract class PatternRewriter {
  abstract boolean hasPattern(List<CodeElement> elements);

  abstract void rewriteCode(List<CodeElement> elements, CodeBuilder builder);

  public boolean hasRewritableCall(ClassModel model) {
    return model.methods().stream().map(JarClasses::getInstructions).anyMatch(this::hasPattern);
  }

  /** Returns the rewritten class file. {@code hierarchy} must know every class that it mentions. */
  public byte[] rewriteClass(ClassModel model, ClassHierarchyResolver hierarchy) {
    return ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(hierarchy))
        .transformClass(
            model,
            ClassTransform.transformingMethods(
                (method, element) -> {
                  if (element instanceof CodeModel code && hasPattern(code.elementList())) {
                    method.withCode(builder -> rewriteCode(code.elementList(), builder));
                  } else {
                    method.with(element);
                  }
                }));
  }
}
