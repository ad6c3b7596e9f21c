// A server that does what its query asks for.
"use strict";

const held = [];
const server = require("node:http").createServer((request, response) => {
  const asked = (name) => Number(new URL(request.url, "http://app").searchParams.get(name));
  for (const until = process.cpuUsage().user + 1000 * asked("burn"); process.cpuUsage().user < until; ) Math.random();
  held.push(Buffer.alloc(asked("hold") << 20, 1));
  if (asked("crash")) return request.socket.destroy();
  request.resume().on("end", () => setTimeout(() => response.writeHead(asked("status") || 200).end("x".repeat(asked("bytes"))), asked("wait")));
});
server.on("upgrade", (_, socket) => {
  socket.write("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: echo\r\n\r\n");
  socket.on("error", () => {}).pipe(socket);
});
server.listen(process.env.PORT, () => console.log("listening"));
