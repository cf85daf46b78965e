package dev.millrace.engine.codec;

/** The two encodings of a type. They differ only for doubles and decimals. */
public enum Encoding {
  /** Numerically equal objects have equal bytes, and unsigned byte order is value order. */
  KEY,

  /** Keeps the sign of a zero and the scale of a decimal. */
  VALUE
}
