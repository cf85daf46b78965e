package dev.millrace.api.internal;

/**
 * A CSV record ends inside a quoted field. Unless the file is read as CSV, the record may continue
 * on later lines, so that skipping it alone would misread them.
 */
public final class UnbalancedQuoteException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  UnbalancedQuoteException() {
    super(
        "a CSV line has an unbalanced quote: it is truncated, or it starts a record of several"
            + " lines that is malformed, longer than 4 MiB or read without --input-format csv");
  }
}
