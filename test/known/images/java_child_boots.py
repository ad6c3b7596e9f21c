"""A Java app keeps a child process. The control has none."""

import signal

from common import booted, note, start
from lib import CONTROL, app, verdict

signal.alarm(300)
SOURCE = """public class S { public static void main(String[] a) throws Exception {
  if (a.length > 0) new ProcessBuilder("sleep", "1000").start();
  byte[] boot = Long.toString(System.nanoTime()).getBytes();
  var server = com.sun.net.httpserver.HttpServer.create(new java.net.InetSocketAddress(Integer.parseInt(System.getenv("PORT"))), 0);
  server.createContext("/", x -> { x.sendResponseHeaders(200, boot.length); x.getResponseBody().write(boot); x.close(); });
  server.start();
} }"""
c, boot = start(app(Procfile="web: java S.java" + ("" if CONTROL else " child"), S_java=SOURCE), n=1)
c.sleep("a")
verdict(booted(c, "a", boot), f"expected a wake from the image; status notes {note(c, 'a')!r}")
