package host

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// cpuReporter uses some time, and then answers each message with whether that has run back.
const cpuReporter = `const { parentPort } = require("worker_threads");
while (process.cpuUsage().user < 300000);
const before = process.cpuUsage().user;
const answer = () => (process.cpuUsage().user >= before) + " " + process.env.ROLE;
if (parentPort) parentPort.on("message", () => parentPort.postMessage(answer()));
else process.stdin.on("data", () => process.stdout.write(answer()));`

func TestProcessorTimeGoesOnInThreadsAndChildrenWithTheirOwnVariables(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval(fmt.Sprintf(`require("fs").writeFileSync("/tmp/cpu.js", %q); 0`, cpuReporter))
	s.eval(`{
		const { Worker } = require("worker_threads"), { exec, fork, spawn } = require("child_process");
		const env = Object.freeze({ ROLE: "own", PATH: process.env.PATH });
		globalThis.started = {
			thread: new Worker("/tmp/cpu.js", { env }),
			subclass: new (class extends Worker {})("/tmp/cpu.js", { env: { ...env, NODE_OPTIONS: "--no-warnings" }, execArgv: [] }),
			fork: fork("/tmp/cpu.js", { env, execArgv: [], silent: true }),
			spawn: spawn("node", ["/tmp/cpu.js"], { env: { ...env, NODE_OPTIONS: "--no-warnings" } }),
			shell: exec("node /tmp/cpu.js", { env }),
		};
		globalThis.answers = {};
		for (const [name, one] of Object.entries(started)) {
			if (one instanceof Worker) one.on("message", (text) => answers[name] = text);
			else one.stdout.on("data", (text) => answers[name] = String(text));
		}
	}; 0`)
	for range 2 {
		s.eval(`answers = {}; for (const one of Object.values(started)) one.postMessage ? one.postMessage(0) : one.stdin.write("?"); 0`)
		eventually(t, "all answer", func() bool { return s.eval(`Object.keys(answers).length`) == "5" })
		require.Equal(t, "0", s.eval(`Object.keys(answers).filter((name) => answers[name] !== "true own").join() || 0`))
		s.sleep()
	}
}

func TestChildrenThatCannotLoadTheShimKeepTheirOwnVariables(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval(`{
		const { execFile } = require("child_process");
		const permission = process.allowedNodeEnvironmentFlags.has("--permission") ? "--permission" : "--experimental-permission";
		const show = ["-p", "Object.keys(process.env).join()"];
		globalThis.shown = [];
		const note = (error, output) => shown.push(!error && !output.includes(".tidewell") && output.includes("ROLE"));
		execFile("/usr/bin/env", { env: { ROLE: "own" } }, note);
		execFile(process.execPath, [permission, ...show], { env: { ROLE: "own" } }, note);
		execFile(process.execPath, show, { env: { ROLE: "own", NODE_OPTIONS: permission } }, note);
	}; 0`)
	eventually(t, "all end", func() bool { return s.eval(`shown.length`) == "3" })
	require.Equal(t, "true", s.eval(`shown.every(Boolean)`))
}

func TestTheEventLoopsDelayDoesNotCountASleep(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval(`globalThis.delay = require("perf_hooks").monitorEventLoopDelay(); delay.enable(); 0`)
	eventually(t, "it has a sample", func() bool { return s.eval(`delay.mean > 0`) == "true" })
	s.eval(`delay.reset(); 0`)
	eventually(t, "it has another", func() bool { return s.eval(`delay.mean > 0`) == "true" })
	s.sleep()
	time.Sleep(2 * time.Second) // the sleep under test
	require.Equal(t, "true", s.eval(`[delay.mean, delay.max, delay.percentile(99)].every((ns) => ns > 0 && ns < 2e9)`))
	eventually(t, "it measures again", func() bool { return s.eval(`delay.count > 0`) == "true" })
	s.eval(`for (const until = Date.now() + 300; Date.now() < until; ); 0`)
	eventually(t, "it shows a real delay", func() bool { return s.eval(`delay.max > 250e6`) == "true" })
}
