package dev.millrace.api.internal;

/**
 * A CSV line that may be a fragment of a record, so that skipping it alone would misread others.
 */
public final class UnbalancedQuoteException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  UnbalancedQuoteException() {
    this("a CSV line");
  }

  public UnbalancedQuoteException(String lineDescription) {
    super(
        lineDescription
            + " has an unbalanced quote; line breaks inside quoted fields are not supported,"
            + " and such a line cannot be skipped as a bad record");
  }
}
