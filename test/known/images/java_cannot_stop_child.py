"""After a wake, Java's Process.destroyForcibly() does nothing to a child that was started before the sleep, and
waitFor() never ends. --control leaves the sleep out.
"""

from common import kept_or_stopped, nap, ok, start
from lib import app, sh, verdict

folder = app(
    Procfile="web: java S\n",
    S_java="""
public class S { public static void main(String[] x) throws Exception {
  String boot = "" + System.nanoTime(); Process child = new ProcessBuilder("sleep", "9999").start();
  var server = com.sun.net.httpserver.HttpServer.create(new java.net.InetSocketAddress(Integer.parseInt(System.getenv("PORT"))), 0);
  server.createContext("/", e -> { try {
    String body = e.getRequestURI().getPath().equals("/boot") ? boot : "" + child.destroyForcibly().waitFor(5, java.util.concurrent.TimeUnit.SECONDS);
    e.sendResponseHeaders(200, body.length()); e.getResponseBody().write(body.getBytes()); e.close();
  } catch (InterruptedException ignored) {} });
  server.start();
} }""",
)
sh(f"cd {folder} && javac S.java")
c, boot = start(folder)
nap(c, "a", 1)
kept_or_stopped(c, "a", boot)
ended = ok(c.get("a", "/stop"))
verdict(not ended, "expected the child to end; it " + ("did" if ended else "still runs 5 s after destroyForcibly()"))
