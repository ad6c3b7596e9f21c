// Watches a folder, a control pipe and a child whose output it has paused. Each line of input changes one file.
const fs = require("fs");
const net = require("net");
const { execSync, spawn } = require("child_process");
const { once } = require("events");

fs.mkdirSync("/tmp/watched");
fs.writeFileSync("/tmp/watched/untouched", "");
execSync("mkfifo /tmp/control");

/** @type {string[]} */
const seen = [];
const watcher = fs.watch("/tmp/watched", (change, name) => seen.push(`${change} ${name}`));
const fd = fs.openSync("/tmp/control", fs.constants.O_RDONLY | fs.constants.O_NONBLOCK);
new net.Socket({ fd, writable: false }).on("end", () => seen.push("hang-up")).resume();
const counter = spawn("stdbuf", ["-o2048", "seq", "-f%.0f", "999999999"]);
setTimeout(() => seen.push("timeout"), 1e9);

async function main() {
  const chunks = counter.stdout[Symbol.asyncIterator]();
  let counted = String((await chunks.next()).value);
  console.log("ready");
  let number = 0;
  for await (const line of require("readline").createInterface({ input: process.stdin })) {
    const changed = once(watcher, "change");
    fs.mkdirSync(`/tmp/watched/${line}${number++}`);
    await changed;
    while (counted.length < number * 300000) counted += (await chunks.next()).value;
    console.log(JSON.stringify([seen.splice(0), counted.slice(number * 300000 - 20, number * 300000), counter.exitCode]));
  }
}

main();
