let fired = 0;
let ticks = 0;
setInterval(() => fired++, 50_000);
setInterval(() => ticks++, 1000);
require("http").createServer((_, response) => response.end(`${Math.floor(performance.now() / 1000)} ${fired} ${ticks}`)).listen(process.env.PORT);
