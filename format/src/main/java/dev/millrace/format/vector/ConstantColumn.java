package dev.millrace.format.vector;

import dev.millrace.api.Text;
import org.jspecify.annotations.Nullable;

/** A column that a file does not store: a partition's value, a default, or null. */
public class ConstantColumn extends TextColumn {
  private final @Nullable Text value;
  private final Presence presence;

  protected ConstantColumn(String name, @Nullable Text value, Presence presence) {
    super(name);
    this.presence = presence;
    this.value = value;
  }

  @Override
  public Presence getPresence() {
    return presence;
  }

  @Override
  protected boolean isLocalized(int row) {
    return false;
  }

  @Override
  public boolean isNull(int row) {
    return value == null;
  }

  @Override
  public Text getText(int row) {
    if (value == null) {
      throw createNullError();
    }
    return value;
  }
}
