package com.acme;

import dev.millrace.api.*;
import java.sql.*;

/**
 * Finds a library's JDBC driver and its own after its classes were reloaded, as the static counter
 * forces.
 */
public class JdbcJob implements Job<String, String> {
  public static class OwnDriver extends org.h2.Driver {
    static {
      try {
        DriverManager.registerDriver(new OwnDriver());
      } catch (SQLException exception) {
        throw new IllegalStateException(exception);
      }
    }

    @Override
    public Connection connect(String url, java.util.Properties properties) throws SQLException {
      return url.equals("jdbc:own") ? super.connect("jdbc:h2:mem:", properties) : null;
    }
  }

  private static long callCount;

  public void map(Line line, Emitter<String, String> output) throws Exception {
    callCount++;
    DriverManager.getConnection("jdbc:own").close();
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
