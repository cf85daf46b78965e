package dev.millrace.format.vector;

import dev.millrace.api.internal.Bytes;
import dev.millrace.api.internal.Numbers;
import dev.millrace.table.pipeline.SpellingMasks;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/**
 * Records whether the texts of one column may spell one value in two ways. A value of a stored type
 * has one canonical text, whereas a cell or a string keeps its writer's spelling. A job fails if
 * one type is in both masks of a column, in any of its files.
 */
public final class TextSpellings {
  // The coordinator's log stores these bits. SpellingMasks.NUMBER follows them.
  public static final int BOOLEAN = 1;
  public static final int TIMESTAMP = 1 << 1;
  public static final int DATE = 1 << 2;
  public static final int TIME = 1 << 3;
  public static final int UUID = 1 << 4;

  /** One member may hold any types, so it does not conflict with its own strings and numbers. */
  public static final int JSON_BOOLEAN = 1 << 5;

  private static final int BOOLEAN_TYPES = BOOLEAN | JSON_BOOLEAN;
  private static final int JSON_BOOLEAN_TYPES =
      BOOLEAN | SpellingMasks.limitToOtherInputs(JSON_BOOLEAN);

  /** A string such as "1.0" is no number beside the stored numbers of its own column. */
  private static final int STRING_NUMBER_TYPES =
      SpellingMasks.limitToOtherInputs(SpellingMasks.NUMBER);

  private static final int TEMPORAL_TYPES = TIMESTAMP | DATE | TIME;
  private static final int MAX_TEMPORAL_LENGTH = 64;
  private static final int DATE_LENGTH = "2027-01-07".length();
  private static final int TIME_LENGTH = "09:00:00".length();
  private static final int TIMESTAMP_LENGTH = "2027-01-07T09:00:00Z".length();
  private static final int UUID_DIGIT_COUNT = 32;
  private static final int UUID_LENGTH = 36;

  /** By length from 1, the first letter of "no", "yes", "true" and "false". */
  private static final String BOOLEAN_INITIALS = " nytf";

  /** Digits, hyphens and letters in lower case have this bit in each byte. */
  private static final long LOWER_CASE_BITS = 0x2020202020202020L;

  /** Follows an integer part. It needs a point or a sign, unlike the hexadecimal ID 12e45. */
  private static final Pattern EXPONENT = Pattern.compile("(?i)(\\.\\d*e[-+]?|e[-+])\\d+");

  private int storedTypeMask;
  private int noncanonicalTypeMask;

  /** Returns the types whose stored values were read as text. */
  public int getStoredTypeMask() {
    return storedTypeMask;
  }

  /** Returns the types for which some text may be a value in a spelling that is not canonical. */
  public int getNoncanonicalTypeMask() {
    return noncanonicalTypeMask;
  }

  /** Returns whether texts with only these noncanonical types would record nothing new. */
  public boolean hasNoncanonicalTypes(int typeMask) {
    return (typeMask & ~noncanonicalTypeMask) == 0;
  }

  /** Records a stored value. One day may be stored as a date or as a timestamp. */
  public void observeStoredValue(int type) {
    storedTypeMask |= type;
    if ((type & TEMPORAL_TYPES) != 0) {
      noncanonicalTypeMask |= TEMPORAL_TYPES & ~type;
    }
  }

  /** Records a number of Parquet, which may count milliseconds or be a flag of 0 or 1. */
  public void observeStoredNumber() {
    storedTypeMask |= SpellingMasks.NUMBER;
    noncanonicalTypeMask |= TEMPORAL_TYPES | BOOLEAN_TYPES;
  }

  /** Records a number of JSON, which is how pandas writes a timestamp there. */
  public void observeJsonNumber() {
    storedTypeMask |= SpellingMasks.NUMBER;
    noncanonicalTypeMask |= TEMPORAL_TYPES | JSON_BOOLEAN_TYPES;
  }

  /** Records a cell or a directory's value. */
  public void observeCell(byte[] bytes, int start, int end) {
    observeText(bytes, start, end, BOOLEAN_TYPES, SpellingMasks.NUMBER);
  }

  public void observeParquetString(byte[] bytes, int start, int end) {
    observeText(bytes, start, end, BOOLEAN_TYPES, STRING_NUMBER_TYPES);
  }

  public void observeJsonString(byte[] bytes, int start, int end) {
    observeText(bytes, start, end, JSON_BOOLEAN_TYPES, STRING_NUMBER_TYPES);
  }

  private void observeText(byte[] bytes, int start, int end, int booleanTypes, int numberTypes) {
    int length = end - start;
    // The usual identifiers can be neither numbers nor booleans.
    boolean isIdentifier =
        length == UUID_LENGTH
            ? bytes[start + 8] == '-' && bytes[start + 13] == '-'
            : length > BOOLEAN_INITIALS.length() && bytes[start] > '9';
    if (!isIdentifier || !hasNoncanonicalTypes(TEMPORAL_TYPES)) {
      observeScalarText(bytes, start, end, booleanTypes, numberTypes);
    }
    if (length == UUID_DIGIT_COUNT
        || (length == UUID_LENGTH + 2 && bytes[start] == '{')
        || (length == UUID_LENGTH && hasUpperCase(bytes, start))) {
      noncanonicalTypeMask |= UUID;
    }
  }

  private void observeScalarText(
      byte[] bytes, int start, int end, int booleanTypes, int numberTypes) {
    if (isNoncanonicalNumber(bytes, start, end)) {
      noncanonicalTypeMask |= numberTypes;
    }
    if ((noncanonicalTypeMask & booleanTypes) != booleanTypes
        && isNoncanonicalBoolean(bytes, start, end)) {
      noncanonicalTypeMask |= booleanTypes;
    }
    int length = end - start;
    // A placeholder such as "unknown" or 0000-00-00 has no digit but 0.
    if ((noncanonicalTypeMask & TEMPORAL_TYPES) != TEMPORAL_TYPES
        && length <= MAX_TEMPORAL_LENGTH
        && hasNonzeroDigit(bytes, start, end)) {
      noncanonicalTypeMask |= TEMPORAL_TYPES & ~findCanonicalType(bytes, start, end);
    }
  }

  /** Returns whether a text is a number with an exponent, or with a fraction that ends with 0. */
  private static boolean isNoncanonicalNumber(byte[] bytes, int start, int end) {
    int digitsStart = start < end && bytes[start] == '-' ? start + 1 : start;
    int integerEnd = Numbers.skipDigits(bytes, digitsStart, end);
    if (integerEnd == digitsStart || integerEnd == end) {
      return false;
    }
    int fractionEnd =
        bytes[integerEnd] == '.' ? Numbers.skipDigits(bytes, integerEnd + 1, end) : integerEnd;
    return fractionEnd == end
        ? bytes[end - 1] == '0'
        : ((bytes[fractionEnd] | 0x20) == 'e'
            && EXPONENT
                .matcher(
                    new String(bytes, integerEnd, end - integerEnd, StandardCharsets.ISO_8859_1))
                .matches());
  }

  /** The first letter and the length exclude most texts without decoding them. */
  private static boolean isNoncanonicalBoolean(byte[] bytes, int start, int end) {
    int length = end - start;
    if (length == "1.0".length() && bytes[start + 1] == '.') {
      // pandas writes a flag so in a column of floats.
      return (bytes[start] == '0' || bytes[start] == '1') && bytes[start + 2] == '0';
    }
    if (length != 1
        && (length == 0
            || length > BOOLEAN_INITIALS.length()
            || (bytes[start] | 0x20) != BOOLEAN_INITIALS.charAt(length - 1))) {
      return false;
    }
    String text = new String(bytes, start, length, StandardCharsets.ISO_8859_1);
    Boolean value = TextColumn.parseBoolean(text);
    return value != null && !text.equals(value.toString());
  }

  private static boolean hasNonzeroDigit(byte[] bytes, int start, int end) {
    for (int index = start; index < end; index++) {
      if (isNonzeroDigit(bytes[index])) {
        return true;
      }
    }
    return false;
  }

  /** Returns the temporal type whose canonical text has the form of this one, or 0. */
  private static int findCanonicalType(byte[] bytes, int start, int end) {
    int length = end - start;
    if (length >= DATE_LENGTH && bytes[start + 4] == '-' && bytes[start + 7] == '-') {
      if (length == DATE_LENGTH) {
        return DATE;
      }
      // Instant.toString writes a fraction in groups of three digits, of which the last is not 000.
      int fractionDigitCount = length - TIMESTAMP_LENGTH - 1;
      boolean hasCanonicalFraction =
          length == TIMESTAMP_LENGTH
              || (fractionDigitCount > 0
                  && fractionDigitCount % 3 == 0
                  && hasNonzeroDigit(bytes, end - 4, end - 1));
      return hasCanonicalFraction && bytes[start + DATE_LENGTH] == 'T' && bytes[end - 1] == 'Z'
          ? TIMESTAMP
          : 0;
    }
    boolean isTime =
        length >= TIME_LENGTH
            && bytes[start + 2] == ':'
            && bytes[start + 5] == ':'
            && (length == TIME_LENGTH
                || (bytes[start + TIME_LENGTH] == '.' && isNonzeroDigit(bytes[end - 1])));
    return isTime ? TIME : 0;
  }

  private static boolean isNonzeroDigit(byte character) {
    return character >= '1' && character <= '9';
  }

  private static boolean hasUpperCase(byte[] bytes, int uuidStart) {
    long commonBits = Bytes.readWord(bytes, uuidStart + UUID_LENGTH - Long.BYTES);
    for (int offset = 0; offset < UUID_DIGIT_COUNT; offset += Long.BYTES) {
      commonBits &= Bytes.readWord(bytes, uuidStart + offset);
    }
    return (commonBits & LOWER_CASE_BITS) != LOWER_CASE_BITS;
  }
}
