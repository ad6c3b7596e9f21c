package bench

import "strings"

// presets are the flags that give a scenario its shape, and those that --quick changes to end it within three minutes.
var presets = map[string]struct{ full, quick string }{
	"fleet-share": {
		"stacks=5 idle=5m own-timer=true window=60s",
		"heap-mb=64 db-mb=8 cache-mb=4 stacks=2 awake=2 registered=10 rounds=2 idle=3s window=9s follow=2s renew-within=20s",
	},
	"rolling": {
		"stacks=5 idle=15s own-timer=true window=15s follow=5s renew-within=80s reboot=20s",
		"heap-mb=64 db-mb=8 cache-mb=4 stacks=2 awake=2 registered=10 idle=3s window=6s follow=2s renew-within=30s reboot=2s",
	},
	"mixed-storm": {
		"train=0 wakes=368 floor=1",
		"stacks=3 heap-mb=512 db-mb=32 cache-mb=16 idle=0s window=4s follow=1s wakes=184",
	},
	"full-storm": {
		"train=0 stacks=14 hot-wakes=12 window=1100ms follow=2s wakes=252 floor=2",
		"stacks=7 hot-wakes=6 db-mb=32 cache-mb=16 idle=0s follow=1s wakes=42",
	},
	"cycle": {
		"burst=16 stacks=3 db-mb=32 cache-mb=32 idle=11s rest=3s wakes=160",
		"train=1 wakes=64",
	},
	"sweep": {
		"runtimes=node,python-objects,go-objects,java-text,ruby stacks=5 db-mb=16 cache-mb=8 train=0 wakes=120",
		"heap-mb=256 idle=1s wakes=60",
	},
	"variety": {
		"runtimes=redmine,gitea,miniflux,node,python-objects-forked,go-objects,java-objects,ruby-text-forked,node-objects,python-text,java,ruby-objects,go-text " +
			"stacks=13 hot-wakes=22 heap-mb=384 db-mb=32 cache-mb=16 lighter=8 train=0 own-timer=true long-rest=3m wakes=168 floor=2",
		"hot-wakes=11 heap-mb=128 db-mb=8 cache-mb=4 idle=3s window=4s follow=2s long-rest=30s wakes=48 floor=1",
	},
	"overload": {
		"train=1 stacks=3 heap-mb=512 db-mb=32 cache-mb=16 idle=0s window=6s follow=4s",
		"train=0 runtimes=node stacks=1 hot-wakes=8 heap-mb=128 db-mb=8 cache-mb=4 window=4s follow=2s flood=20s",
	},
	"goodput": {
		"cores=1 runtimes=node sleepers=200 heap-mb=8 db-mb=1 cache-mb=1 idle=1s own-timer=true",
		"sleepers=24 flood=15s loads=1,5",
	},
	"beside": {
		"nodes=4 node-cores=6 runtimes=node stacks=6 heap-mb=512 db-mb=16 cache-mb=8 idle=0s rest=200ms wakes=240",
		"wakes=48",
	},
	"noise": {
		"stacks=12 heap-mb=128 db-mb=16 cache-mb=8 window=20m",
		"stacks=3 heap-mb=16 db-mb=1 cache-mb=1 train=0 idle=0s follow=1s window=20s",
	},
	"far": {
		"nodes=100 runtimes=node stacks=6 heap-mb=8 db-mb=1 cache-mb=1 train=1 rest=300ms wakes=72",
		"wakes=36",
	},
	"small": {
		"cores=2 runtimes=node,python stacks=15 heap-mb=128 db-mb=25 cache-mb=12 idle=11s train=0 window=60s follow=6s wakes=75",
		"window=12s wakes=30",
	},
}

// Preset returns a scenario's own default for a flag, or "" if the usual one holds.
func Preset(scenarios []string, quick bool, flag string) (value string) {
	if len(scenarios) != 1 {
		return ""
	}
	preset := presets[scenarios[0]]
	settings := preset.full
	if quick {
		settings += " " + preset.quick
	}
	for setting := range strings.FieldsSeq(settings) {
		if given, found := strings.CutPrefix(setting, flag+"="); found {
			value = given
		}
	}
	return value
}
