package com.acme;

import dev.millrace.api.*;
import java.sql.*;

/** Finds a JDBC driver after its classes were reloaded, as the static counter forces. */
public class JdbcJob implements Job<String, String> {
  private static long callCount;

  public void map(Line line, Emitter<String, String> output) throws Exception {
    callCount++;
    try (Connection connection = DriverManager.getConnection("jdbc:h2:mem:");
        PreparedStatement query = connection.prepareStatement("select upper(?)")) {
      query.setString(1, line.toString());
      ResultSet rows = query.executeQuery();
      rows.next();
      output.emit(rows.getString(1), line.toString());
    }
  }

  public void reduce(String key, Iterable<String> values, Output output) {
    values.forEach(output::write);
  }
}
