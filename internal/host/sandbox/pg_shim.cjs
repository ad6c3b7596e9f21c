// To Node's drivers, sslmode=require also means checking the certificate. That of the stack's own
// database is self-signed, and needs no check: a connection to it never leaves the stack.
function trustOwnDatabase() {
  const PORT = 5432;
  const isOwn = (socket) => socket && socket.remotePort === PORT && ["127.0.0.1", "::1"].includes(socket.remoteAddress);
  const trust = (tls) => {
    const connect = tls.connect;
    tls.connect = (options, ...rest) => connect(options && isOwn(options.socket) && !options.ca ? { ...options, rejectUnauthorized: false } : options, ...rest);
  };
  const sockets = require("net").Socket.prototype;
  const connect = sockets.connect;
  let isTrusted = false; // until then TLS need not be loaded
  sockets.connect = function (...args) {
    const [target] = [].concat(args[0]);
    if (!isTrusted && target && Number(typeof target === "object" ? target.port : target) === PORT) {
      isTrusted = true;
      trust(require("tls"));
    }
    return connect.apply(this, args);
  };
}

if (isPlainNode) trustOwnDatabase();
