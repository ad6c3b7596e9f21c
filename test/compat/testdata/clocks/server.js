const time = () => Math.round(performance.timeOrigin + performance.now());
require("http").createServer((_, response) => response.end(String(time()))).listen(process.env.PORT);
