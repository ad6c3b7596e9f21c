// Loaded into each Node server through NODE_OPTIONS.
//
// performance.now() skips a sleep, as timers do. This moves performance.timeOrigin on by
// the time slept, so that their sum stays the time of day.
"use strict";

const { performance } = require("perf_hooks");

const NOISE_MS = 5; // Date.now() counts whole milliseconds
const wall = Date.now;
const elapsed = performance.now.bind(performance);
let origin = performance.timeOrigin;

/** @returns {number} */
function timeOrigin() {
  // A pause between the two readings can only make this too small.
  const least = wall() - elapsed();
  if (least > origin + NOISE_MS) origin = least;
  return origin;
}

Reflect.defineProperty(performance, "timeOrigin", { get: timeOrigin, configurable: true });
