package dev.millrace.engine.javajob;

import dev.millrace.engine.codec.DataType;
import dev.millrace.engine.codec.RecordFactoryGenerator;
import dev.millrace.engine.table.Projection;
import dev.millrace.engine.table.RecordFactory;

/** The columns that a job's input record names, and the factory that builds it from them. */
record InputBinding(Projection projection, RecordFactory factory) {
  static InputBinding bindRecord(DataType type, boolean mayRetainViews) {
    return new InputBinding(
        new Projection(RecordFactoryGenerator.describeField(type).children(), mayRetainViews),
        RecordFactoryGenerator.generateFactory(type));
  }
}
