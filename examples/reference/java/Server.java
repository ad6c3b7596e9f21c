import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.net.*;
import java.security.MessageDigest;
import java.sql.*;
import java.util.*;
import java.util.concurrent.*;
import javax.crypto.Cipher;
import javax.crypto.spec.*;

/** The reference app on the JVM. ../README.md describes it. */
public class Server {
  static final int ROUTES = 8, RECORDS_PER_MB = 1024, RECORD_BYTES = 896, KEY_BYTES = 16, TEXT_WORDS = 160, BATCH = 1024;
  static final String[] WORDS = System.getenv("WORDS").split(" ");
  static final String BOOT = UUID.randomUUID().toString();
  static final List<Item> records = new ArrayList<>();
  static final Deque<Connection> idleDatabase = new ConcurrentLinkedDeque<>();
  static final Deque<Redis> idleCache = new ConcurrentLinkedDeque<>();
  static long bootMs;

  interface Item {
    String content();

    long weight();
  }

  record Flat(String key, String body) implements Item {
    Flat(String whole) {
      this(whole.substring(0, KEY_BYTES), whole.substring(KEY_BYTES));
    }

    public String content() {
      return key + body;
    }

    public long weight() {
      return key.charAt(0) + body.charAt(body.length() - 1);
    }
  }

  record Entry(String name, int count) {}

  record Nested(List<Entry> entries) implements Item {
    public String content() {
      var text = new StringBuilder();
      for (var entry : entries) text.append(entry.name).append(':').append(entry.count).append(';');
      return text.toString();
    }

    public long weight() {
      long sum = 0;
      for (var entry : entries) sum += entry.count + entry.name.charAt(0);
      return sum;
    }
  }

  /** A connection that speaks as much of Redis's protocol as this app needs, since Debian has no client for Java. */
  record Redis(InputStream in, OutputStream out) {
    static Redis connect() throws IOException {
      var url = URI.create(System.getenv("REDIS_URL"));
      var socket = new Socket(url.getHost(), url.getPort());
      return new Redis(new BufferedInputStream(socket.getInputStream()), socket.getOutputStream());
    }

    /** Returns a reply's value, or null if it has none. */
    String call(List<String> words) throws IOException {
      var command = new StringBuilder("*" + words.size() + "\r\n");
      for (var word : words) command.append('$').append(word.length()).append("\r\n").append(word).append("\r\n");
      out.write(command.toString().getBytes(ISO_8859_1));
      var line = new StringBuilder();
      for (int c; (c = in.read()) != '\n'; line.append((char) c)) if (c < 0) throw new EOFException("the cache hung up");
      if (line.charAt(0) == '-') throw new IOException(line.toString());
      int length = line.charAt(0) == '$' ? Integer.parseInt(line.substring(1).trim()) : -1;
      return length < 0 ? null : new String(in.readNBytes(length + 2), 0, length, ISO_8859_1);
    }
  }

  interface BatchUser {
    void accept(int first, byte[][] batch) throws Exception;
  }

  static int setting(String name) {
    return Integer.parseInt(System.getenv(name));
  }

  /** Hands over one stream's records, a batch at a time. */
  static void batches(String stream, int sizeMb, BatchUser user) throws Exception {
    var key = MessageDigest.getInstance("SHA-256").digest((System.getenv("SEED") + "/" + stream).getBytes(ISO_8859_1));
    var cipher = Cipher.getInstance("AES/CTR/NoPadding");
    cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, 0, 16, "AES"), new IvParameterSpec(new byte[16]));
    var zeros = new byte[RECORD_BYTES];
    for (int first = 0; first < sizeMb * RECORDS_PER_MB; first += BATCH) {
      var batch = new byte[BATCH][];
      for (int i = 0; i < BATCH; i++) batch[i] = cipher.update(zeros);
      user.accept(first, batch);
    }
  }

  static Item item(byte[] data) {
    switch (System.getenv("HEAP")) {
      case "text":
        var text = new StringJoiner(" ");
        for (int i = 0; i < TEXT_WORDS; i++) text.add(WORDS[data[i] & 255]);
        return new Flat(text.toString());
      case "objects":
        var entries = new ArrayList<Entry>();
        for (int i = 0, end = 4 * setting("ENTRIES"); i < end; i += 4) {
          entries.add(new Entry(WORDS[data[i] & 255] + "-" + WORDS[data[i + 1] & 255], (data[i + 2] & 255) << 8 | data[i + 3] & 255));
        }
        return new Nested(entries);
      default:
        return new Flat(new String(data, ISO_8859_1));
    }
  }

  /** Returns the first column of a statement's rows. A connection that fails is not used again. */
  static List<Object> sql(String statement, Object... args) throws SQLException {
    var connection = idleDatabase.poll();
    if (connection == null) {
      var url = URI.create(System.getenv("DATABASE_URL"));
      connection = DriverManager.getConnection(
          "jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getPath() + "?" + url.getQuery(), url.getUserInfo(), "");
    }
    var column = new ArrayList<Object>();
    try (var prepared = connection.prepareStatement(statement)) {
      for (int i = 0; i < args.length; i++) prepared.setObject(i + 1, args[i]);
      if (prepared.execute()) {
        for (var rows = prepared.getResultSet(); rows.next(); ) column.add(rows.getObject(1));
      }
    }
    idleDatabase.push(connection);
    return column;
  }

  static String cache(List<String> words) throws IOException {
    var connection = idleCache.poll();
    if (connection == null) connection = Redis.connect();
    var reply = connection.call(words);
    idleCache.push(connection);
    return reply;
  }

  static String digest(byte[] data) throws Exception {
    return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-1").digest(data));
  }

  static void seed() throws Exception {
    sql("CREATE TABLE IF NOT EXISTS items (id int PRIMARY KEY, body bytea NOT NULL)");
    sql("CREATE TABLE IF NOT EXISTS visits (id bigserial PRIMARY KEY, nonce bigint NOT NULL)");
    // Only append, and only before the first visit, so that a lost row stays lost.
    if (sql("SELECT 1 FROM visits LIMIT 1").isEmpty()) {
      int last = (int) sql("SELECT coalesce(max(id), -1) FROM items").get(0);
      batches("db", setting("DB_MB"), (first, batch) -> {
        if (first > last) {
          sql("INSERT INTO items SELECT ? + i - 1, body FROM unnest(?::bytea[]) WITH ORDINALITY AS u (body, i) ON CONFLICT DO NOTHING", first, batch);
        }
      });
      sql("VACUUM ANALYZE items");
      sql("CHECKPOINT");
    }
    if (cache(List.of("GET", "item:" + (setting("CACHE_MB") * RECORDS_PER_MB - 1))) == null) {
      batches("cache", setting("CACHE_MB"), (first, batch) -> {
        var words = new ArrayList<>(List.of("MSET"));
        for (int i = 0; i < BATCH; i++) Collections.addAll(words, "item:" + (first + i), new String(batch[i], ISO_8859_1));
        cache(words);
      });
    }
  }

  static String visit(int route, Map<String, String> query) throws Exception {
    long sum = 0;
    if ("collect".equals(query.get("sweep"))) System.gc();
    if ("read".equals(query.get("sweep"))) for (var record : records) sum += record.weight();
    int share = records.size() / ROUTES;
    var part = records.subList(route * share, (route + 1) * share);
    var heap = MessageDigest.getInstance("SHA-1");
    for (long i = 0, set = Long.parseLong(query.get("set")), fixed = Long.parseLong(query.get("fixed")); i < fixed; i++) {
      heap.update(part.get((int) ((set + i * 2654435761L) % share)).content().getBytes(ISO_8859_1));
    }
    for (var id : query.get("ids").split(",")) heap.update(part.get(Integer.parseInt(id)).content().getBytes(ISO_8859_1));
    var cached = cache(List.of("GET", "item:" + query.get("key")));
    var row = (byte[]) sql("SELECT body FROM items WHERE id = ?", Integer.parseInt(query.get("row"))).get(0);
    sql("INSERT INTO visits (nonce) VALUES (?)", Long.parseLong(query.get("nonce")));
    return "\"heap\": \"%s\", \"cache\": \"%s\", \"row\": \"%s\", \"sum\": %d, "
        .formatted(HexFormat.of().formatHex(heap.digest()), cached == null ? "" : digest(cached.getBytes(ISO_8859_1)), digest(row), sum);
  }

  /** Returns the fields of an answer, each followed by a comma. */
  static String answer(URI url) throws Exception {
    var path = url.getPath().split("/");
    switch (path[1]) {
      case "route":
        var query = new HashMap<String, String>();
        for (var pair : url.getQuery().split("&")) query.put(pair.substring(0, pair.indexOf('=')), pair.substring(pair.indexOf('=') + 1));
        return visit(Integer.parseInt(path[2]), query);
      case "audit":
        return "\"nonces\": " + sql("SELECT nonce FROM visits") + ", ";
      case "seed":
        seed();
        return "";
      default:
        return "";
    }
  }

  static void handle(HttpExchange exchange) throws IOException {
    int status = 200;
    String body;
    try {
      body = "{" + answer(exchange.getRequestURI()) + "\"boot\": \"" + BOOT + "\", \"boot_ms\": " + bootMs + "}";
    } catch (Exception failure) {
      failure.printStackTrace();
      status = 500;
      body = failure.toString();
    }
    var bytes = body.getBytes(ISO_8859_1);
    exchange.sendResponseHeaders(status, bytes.length);
    try (var out = exchange.getResponseBody()) {
      out.write(bytes);
    }
  }

  public static void main(String[] args) throws Exception {
    batches("heap", setting("HEAP_MB"), (first, batch) -> {
      for (var data : batch) records.add(item(data));
    });
    bootMs = ManagementFactory.getRuntimeMXBean().getUptime();
    var server = HttpServer.create(new InetSocketAddress("127.0.0.1", setting("PORT")), 128);
    server.setExecutor(Executors.newFixedThreadPool(8));
    server.createContext("/", Server::handle);
    server.start();
  }
}
