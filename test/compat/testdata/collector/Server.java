import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.util.Random;

/** Keeps 150 MB. Each request replaces a part of it, collects, and checks all of it. */
public class Server {
    static final long[][] kept = new long[2400][];
    static int visits;

    static void renew(int from, int step) {
        for (int i = from; i < kept.length; i += step) kept[i] = new Random(i).longs(8000).toArray();
    }

    static int damage() {
        int wrong = 0;
        for (int i = 0; i < kept.length; i++) {
            Random expected = new Random(i);
            for (long word : kept[i]) if (word != expected.nextLong()) wrong++;
        }
        return wrong;
    }

    public static void main(String[] args) throws Exception {
        renew(0, 1);
        HttpServer server = HttpServer.create(new InetSocketAddress(Integer.parseInt(System.getenv("PORT"))), 0);
        server.createContext("/", exchange -> {
            renew(visits++ % 4, 4);
            System.gc();
            Runtime jvm = Runtime.getRuntime();
            byte[] body = String.format("{\"Visits\": %d, \"Damage\": %d, \"HeapMB\": %d, \"CPUs\": %d}",
                visits, damage(), jvm.maxMemory() >> 20, jvm.availableProcessors()).getBytes();
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
    }
}
