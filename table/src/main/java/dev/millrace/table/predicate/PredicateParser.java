package dev.millrace.table.predicate;

import dev.millrace.table.predicate.RowPredicate.And;
import dev.millrace.table.predicate.RowPredicate.Comparison;
import dev.millrace.table.predicate.RowPredicate.In;
import dev.millrace.table.predicate.RowPredicate.IsNull;
import dev.millrace.table.predicate.RowPredicate.Like;
import dev.millrace.table.predicate.RowPredicate.Operator;
import dev.millrace.table.predicate.RowPredicate.Or;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A recursive descent parser. Each rule takes whether an odd number of NOTs precedes it. */
final class PredicateParser {
  private static final int MAX_DEPTH = 100;

  private static final Pattern TOKEN =
      Pattern.compile(
          "(?:'[^']*+')++|(?:\"[^\"]*+\")++|(?:`[^`]*+`)++|[\\p{L}_][\\p{L}\\p{M}\\p{N}_$]*+"
              + "|[-+]?\\.?\\d(?:[eE][-+]|[\\w.])*+|<[=>]|[>!=]=|\\S");

  private static final Map<String, Operator> OPERATORS =
      Map.of(
          "=", Operator.EQUAL,
          "==", Operator.EQUAL,
          "<>", Operator.NOT_EQUAL,
          "!=", Operator.NOT_EQUAL,
          "<", Operator.LESS,
          "<=", Operator.LESS_OR_EQUAL,
          ">", Operator.GREATER,
          ">=", Operator.GREATER_OR_EQUAL);

  private static final Set<String> RESERVED_WORDS =
      Set.of("AND", "OR", "NOT", "IN", "IS", "LIKE", "BETWEEN", "NULL", "TRUE", "FALSE");
  private static final Set<String> TYPE_NAMES = Set.of("DATE", "TIMESTAMP", "TIMESTAMPTZ");

  private record Token(String text, int offset) {}

  /** Ends with two empty tokens, so that a rule may look ahead. */
  private final List<Token> tokens = new ArrayList<>();

  private int index;
  private int depth;

  PredicateParser(String text) {
    for (Matcher token = TOKEN.matcher(text); token.find(); ) {
      tokens.add(new Token(token.group(), token.start()));
    }
    tokens.addAll(List.of(new Token("", text.length()), new Token("", text.length())));
  }

  RowPredicate parsePredicate() {
    RowPredicate predicate = parseOr(false);
    if (!peekText(0).isEmpty()) {
      throw createSyntaxError("AND, OR or the end");
    }
    return predicate;
  }

  private RowPredicate parseOr(boolean isNegated) {
    return combine(isNegated, parseList("OR", () -> parseAnd(isNegated)));
  }

  private RowPredicate parseAnd(boolean isNegated) {
    return combine(!isNegated, parseList("AND", () -> parseNot(isNegated)));
  }

  private static RowPredicate combine(boolean isConjunction, List<RowPredicate> operands) {
    if (operands.size() == 1) {
      return operands.getFirst();
    }
    return isConjunction ? new And(operands) : new Or(operands);
  }

  private RowPredicate parseNot(boolean isNegated) {
    while (accept("NOT")) {
      isNegated = !isNegated;
    }
    if (!accept("(")) {
      return isAtLiteral() ? parseLiteralFirst(isNegated) : parseCondition(isNegated);
    }
    if (++depth > MAX_DEPTH) {
      throw new IllegalArgumentException("parentheses are nested more than " + MAX_DEPTH + " deep");
    }
    RowPredicate inner = parseOr(isNegated);
    depth--;
    expect(")");
    return inner;
  }

  private RowPredicate parseLiteralFirst(boolean isNegated) {
    Optional<Literal> literal = parseLiteral();
    Operator operator = OPERATORS.get(peekText(0));
    if (operator == null) {
      if (literal.orElse(null) instanceof Literal.Bool(boolean value)) {
        return combine(value != isNegated, List.of());
      }
      throw createSyntaxError("a comparison with a column");
    }
    index++;
    return createComparison(parseColumn(), operator.swapOperands(), literal, isNegated);
  }

  private RowPredicate parseCondition(boolean isNegated) {
    ColumnPath column = parseColumn();
    Operator operator = OPERATORS.get(peekText(0));
    if (operator != null) {
      index++;
      return createComparison(column, operator, parseLiteral(), isNegated);
    }
    if (accept("IS")) {
      return parseIs(column, isNegated != accept("NOT"));
    }
    if (Set.of("", ")", "AND", "OR").contains(peekWord(0))) {
      return new Comparison(column, Operator.EQUAL, new Literal.Bool(!isNegated));
    }
    isNegated ^= accept("NOT");
    if (accept("BETWEEN")) {
      var lower = createComparison(column, Operator.GREATER_OR_EQUAL, parseLiteral(), isNegated);
      expect("AND");
      var upper = createComparison(column, Operator.LESS_OR_EQUAL, parseLiteral(), isNegated);
      return combine(!isNegated, List.of(lower, upper));
    }
    if (accept("IN")) {
      return parseIn(column, isNegated);
    }
    if (accept("LIKE")) {
      String pattern = parseString();
      String escape = accept("ESCAPE") ? parseString() : "";
      if (escape.codePointCount(0, escape.length()) > 1) {
        throw new IllegalArgumentException("ESCAPE '" + escape + "' must be one character");
      }
      return new Like(column, new LikePattern(pattern, escape), isNegated);
    }
    throw createSyntaxError("a comparison, BETWEEN, IN, IS or LIKE");
  }

  private RowPredicate parseIs(ColumnPath column, boolean isNegated) {
    if (accept("NULL")) {
      return new IsNull(column, isNegated);
    }
    boolean value = accept("TRUE");
    if (!value && !accept("FALSE")) {
      throw createSyntaxError("NULL, TRUE or FALSE");
    }
    var equality = new Comparison(column, Operator.EQUAL, new Literal.Bool(value != isNegated));
    return isNegated ? new Or(List.of(equality, new IsNull(column, false))) : equality;
  }

  private RowPredicate parseIn(ColumnPath column, boolean isNegated) {
    expect("(");
    List<Optional<Literal>> elements = parseList(",", this::parseLiteral);
    expect(")");
    List<Literal> literals = elements.stream().flatMap(Optional::stream).toList();
    if (literals.stream().map(Object::getClass).distinct().count() > 1) {
      throw new IllegalArgumentException("the literals of " + column + " IN have several types");
    }
    return isNegated && literals.size() < elements.size()
        ? new In(column, List.of(), false)
        : new In(column, literals, isNegated);
  }

  private static RowPredicate createComparison(
      ColumnPath column, Operator operator, Optional<Literal> literal, boolean isNegated) {
    return literal.isEmpty()
        ? new In(column, List.of(), false)
        : new Comparison(column, isNegated ? operator.negate() : operator, literal.get());
  }

  private ColumnPath parseColumn() {
    List<String> names = parseList(".", this::parseName);
    if (names.size() > MAX_DEPTH) {
      throw new IllegalArgumentException("a column is nested more than " + MAX_DEPTH + " deep");
    }
    return new ColumnPath(names);
  }

  private String parseName() {
    String text = peekText(0);
    if (text.length() > 2 && (text.startsWith("\"") || text.startsWith("`"))) {
      return takeQuoted();
    }
    if (!text.matches("[\\p{L}_].*") || RESERVED_WORDS.contains(peekWord(0))) {
      throw createSyntaxError("a column");
    }
    index++;
    return text;
  }

  private boolean isAtLiteral() {
    return peekText(0).matches("(?s)'.*|[-+]?\\.?\\d.*")
        || Set.of("NULL", "TRUE", "FALSE").contains(peekWord(0))
        || (TYPE_NAMES.contains(peekWord(0)) && peekText(1).startsWith("'"));
  }

  /** Returns empty for NULL. */
  private Optional<Literal> parseLiteral() {
    String word = peekWord(0);
    if (word.startsWith("'")) {
      return Optional.of(new Literal.Text(parseString()));
    }
    if (accept("NULL")) {
      return Optional.empty();
    }
    if (accept("TRUE") || accept("FALSE")) {
      return Optional.of(new Literal.Bool(word.equals("TRUE")));
    }
    if (TYPE_NAMES.contains(word) && isAtLiteral()) {
      index++;
      var text = new Literal.Text(parseString());
      return Optional.of(
          new Literal.Timestamp(
              text.findInstant()
                  .filter(_ -> !word.equals("DATE") || !text.value().contains(":"))
                  .orElseThrow(
                      () ->
                          new IllegalArgumentException(
                              "%s %s is not a valid DATE 'YYYY-MM-DD' or TIMESTAMP 'YYYY-MM-DD HH:MM:SS'"
                                  .formatted(word, text)))));
    }
    BigDecimal number =
        new Literal.Text(word)
            .findNumber()
            .orElseThrow(() -> createSyntaxError("a literal such as 12.5 or 'text'"));
    index++;
    return Optional.of(new Literal.Numeric(number));
  }

  private String parseString() {
    if (peekText(0).length() < 2 || !peekText(0).startsWith("'")) {
      throw createSyntaxError("a text between single quotes");
    }
    return takeQuoted();
  }

  private String takeQuoted() {
    String text = tokens.get(index++).text();
    String quote = text.substring(0, 1);
    return text.substring(1, text.length() - 1).replace(quote + quote, quote);
  }

  private <T> List<T> parseList(String separator, Supplier<T> elementParser) {
    List<T> elements = new ArrayList<>();
    do {
      elements.add(elementParser.get());
    } while (accept(separator));
    return List.copyOf(elements);
  }

  private String peekText(int distance) {
    return tokens.get(index + distance).text();
  }

  private String peekWord(int distance) {
    return peekText(distance).toUpperCase(Locale.ROOT);
  }

  private boolean accept(String word) {
    boolean matches = peekWord(0).equals(word);
    index += matches ? 1 : 0;
    return matches;
  }

  private void expect(String word) {
    if (!accept(word)) {
      throw createSyntaxError(word);
    }
  }

  private IllegalArgumentException createSyntaxError(String expected) {
    Token token = tokens.get(index);
    return new IllegalArgumentException(
        "expected %s at character %d, but found %s"
            .formatted(
                expected, token.offset() + 1, token.text().isEmpty() ? "the end" : token.text()));
  }
}
