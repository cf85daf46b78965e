package dev.millrace.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column of an Iceberg table, or a part of one.
 *
 * @param type as the specification spells it, such as {@code long} or {@code decimal(9, 2)}; or
 *     {@code struct}, {@code list} or {@code map}
 * @param initialDefault the value in files that lack the field, in the specification's JSON
 *     serialization of a single value, but a string as its content: {@code 2027-01-05}, {@code
 *     2027-01-05T09:00:00+00:00}, bytes in hexadecimal
 * @param mappedNames the field's names in files without field IDs, from the table's name mapping
 * @param children a struct's fields, a list's element, or a map's key and value
 */
public record TableField(
    int id,
    String name,
    String type,
    @Nullable String initialDefault,
    List<String> mappedNames,
    List<TableField> children) {}
