import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.net.URI;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.UUID;
import java.util.concurrent.Executors;

/** The JDK's own HTTP server, with a thread pool and one JDBC connection. */
public class Server {
    private static final UUID BOOT = UUID.randomUUID();

    public static void main(String[] args) throws Exception {
        URI url = URI.create(System.getenv("DATABASE_URL"));
        String jdbc = "jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getPath();
        PreparedStatement visit = DriverManager.getConnection(jdbc, url.getUserInfo(), "").prepareStatement(System.getenv("VISIT"));
        HttpServer server = HttpServer.create(new InetSocketAddress(Integer.parseInt(System.getenv("PORT"))), 0);
        server.setExecutor(Executors.newFixedThreadPool(4));
        server.createContext("/", exchange -> {
            byte[] body = describe(visit).getBytes();
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
    }

    private static synchronized String describe(PreparedStatement visit) {
        try (ResultSet row = visit.executeQuery()) {
            row.next();
            return """
                {"boot": "%s", "worker": %d, "now": %d, "token": "%s", "count": %d, "session": %d}""".formatted(
                BOOT, ProcessHandle.current().pid(), System.currentTimeMillis(), UUID.randomUUID(), row.getInt(1), row.getInt(2));
        } catch (SQLException error) {
            throw new IllegalStateException(error);
        }
    }
}
