import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

public class Server {
    public static void main(String[] args) throws Exception {
        AtomicLong fired = count(50), ticks = count(1);
        HttpServer server = HttpServer.create(new InetSocketAddress(Integer.parseInt(System.getenv("PORT"))), 0);
        server.createContext("/", exchange -> {
            byte[] body = (System.nanoTime() / 1_000_000_000 + " " + fired + " " + ticks).getBytes();
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
    }

    private static AtomicLong count(int period) {
        AtomicLong runs = new AtomicLong();
        Executors.newScheduledThreadPool(1).scheduleAtFixedRate(runs::incrementAndGet, period, period, TimeUnit.SECONDS);
        return runs;
    }
}
