// Answers with the time of the last collection of the whole heap.
const { PerformanceObserver, constants } = require("perf_hooks");

let collected = 0;
new PerformanceObserver((list) => {
  if (list.getEntries().some(({ detail }) => detail.kind === constants.NODE_PERFORMANCE_GC_MAJOR)) collected = Date.now();
}).observe({ type: "gc" });

// A heap that has grown is one that V8 means to collect once it is idle.
globalThis.kept = Array.from({ length: 500_000 }, (_, index) => ({ index }));
setTimeout(() => require("http").createServer((_, response) => response.end(`${collected}`)).listen(process.env.PORT), 500);
