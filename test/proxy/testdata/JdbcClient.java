import java.io.StringReader;
import java.net.URI;
import java.sql.*;
import java.util.*;
import org.postgresql.PGConnection;

/** Prints what the JDBC driver returns from the database at $DATABASE_URL. */
public class JdbcClient {
    static final String STATE = "SELECT concat(current_setting('app.tenant', true)), current_schema, "
        + "current_setting('transaction_isolation'), current_setting('application_name')";
    static final List<Connection> others = new ArrayList<>();
    static Connection connection;

    static Connection connect() throws SQLException {
        URI url = URI.create(System.getenv("DATABASE_URL"));
        String[] credentials = url.getUserInfo().split(":", 2);
        String address = "jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getPath();
        return DriverManager.getConnection(address, credentials[0], credentials[1]);
    }

    static List<String> readRows(ResultSet rows) throws SQLException {
        List<String> values = new ArrayList<>();
        while (rows.next()) {
            for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                values.add(rows.getString(column));
            }
        }
        return values;
    }

    /** The driver prepares a text on the server from its fifth use. */
    static List<String> query(Connection target, String sql) throws SQLException {
        try (PreparedStatement statement = target.prepareStatement(sql)) {
            statement.setFetchSize(7);
            return statement.execute() ? readRows(statement.getResultSet()) : List.of();
        }
    }

    /** Prints value, and lets each other client hold a server connection at once. */
    static void report(String label, Object value) throws SQLException {
        for (Connection other : others) {
            System.out.println(query(other, STATE));
            query(other, "SET app.tenant = 'other'");
        }
        for (Connection other : others) other.commit();
        System.out.println(label + " " + value + " " + query(connection, STATE));
    }

    static void insertBatch() throws SQLException {
        String sql = "INSERT INTO parcels (name) VALUES (?)";
        try (PreparedStatement insert = connection.prepareStatement(sql, Statement.RETURN_GENERATED_KEYS)) {
            for (int index = 0; index < 300; index++) {
                insert.setString(1, "parcel " + index);
                insert.addBatch();
            }
            report("batch", Arrays.stream(insert.executeBatch()).sum() + " " + readRows(insert.getGeneratedKeys()));
        }
    }

    static void runTransaction() throws SQLException {
        connection.setAutoCommit(false);
        Savepoint savepoint = connection.setSavepoint();
        try {
            query(connection, "SET app.tenant = 'rolled back'; INSERT INTO parcels (name) VALUES ('parcel 0')");
        } catch (SQLException error) {
            System.out.println(error.getSQLState());
            connection.rollback(savepoint);
        }
        // In a transaction, the fetch size suspends the portal.
        List<String> rows = query(connection, "SELECT id FROM parcels ORDER BY id");
        connection.setAutoCommit(true);
        report("transaction", rows);
    }

    public static void main(String[] arguments) throws Exception {
        connection = connect();
        others.addAll(List.of(connect(), connect()));
        for (Connection other : others) other.setAutoCommit(false);
        query(connection, "CREATE SCHEMA jdbc; SET app.tenant = 'main'");
        connection.setSchema("jdbc");
        connection.setClientInfo("ApplicationName", "parcels");
        connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        report("create", query(connection, "CREATE TABLE parcels (id serial PRIMARY KEY, name text UNIQUE)"));
        insertBatch();
        for (int index = 0; index < 9; index++) {
            if (index == 7) query(connection, "ALTER TABLE parcels ADD weight float8 DEFAULT 0.1");
            report("select", query(connection, "SELECT * FROM parcels WHERE id = 1"));
        }
        runTransaction();
        report("copy", connection.unwrap(PGConnection.class).getCopyAPI()
            .copyIn("COPY parcels (name) FROM STDIN", new StringReader("copied\n")));
        report("metadata", readRows(connection.getMetaData().getPrimaryKeys(null, "jdbc", "parcels")));
        query(connection, "DROP SCHEMA jdbc CASCADE");
    }
}
