// Package schedulers finds the libraries with which an app does timed work that no node can foresee.
// It reads the direct dependencies in manifests, and never source.
package schedulers

import (
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"

	"tidewell/internal/user/procfile"
)

// maxManifestBytes and maxManifests bound the node's work on a tenant's files.
const maxManifestBytes, maxManifests = 256 << 10, 100

type ecosystem struct {
	manifests []string // patterns
	parse     func(name, text string) (dependencies []string)
	// libraries are schedulers, and queues that the node does not read.
	libraries string
	// readQueues get their wakes, but only in an app that has workers.
	readQueues string
}

var ecosystems = []ecosystem{
	{
		manifests: []string{"package.json"}, parse: nodeDependencies, readQueues: "bullmq @nestjs/bullmq",
		libraries: `node-cron cron croner node-schedule toad-scheduler bree @breejs/later @nestjs/schedule @fastify/schedule fastify-cron
			agenda @hokify/agenda @pulsecron/pulse pg-boss graphile-worker sidequest bull @nestjs/bull bee-queue node-resque`,
	},
	{
		manifests: []string{"requirements.txt", "requirements/base.txt", "requirements/common.txt", "requirements/prod*.txt", "pyproject.toml", "Pipfile"}, parse: pythonDependencies,
		libraries: `apscheduler flask-apscheduler django-apscheduler schedule scheduler aiocron rocketry timeloop fastapi-scheduler
			procrastinate pgqueuer`,
	},
	{
		manifests: []string{"Gemfile", "gems.rb"}, parse: rubyDependencies, readQueues: "sidekiq",
		libraries: "rufus-scheduler sidekiq-scheduler clockwork good_job solid_queue que sucker_punch",
	},
	{
		manifests: []string{"go.mod"}, parse: goDependencies,
		libraries: `github.com/robfig/cron github.com/go-co-op/gocron github.com/jasonlvhit/gocron github.com/reugn/go-quartz github.com/madflojo/tasks
			github.com/riverqueue/river github.com/vgarvardt/gue github.com/acaloiaro/neoq github.com/hibiken/asynq github.com/gocraft/work`,
	},
}

// In returns, sorted, those that the manifests in a folder name. A manifest that cannot be read names none.
func In(files fs.FS, folder string, hasWorkers bool) (found []string) {
	for _, e := range ecosystems {
		known := strings.Fields(e.libraries)
		if !hasWorkers {
			known = append(known, strings.Fields(e.readQueues)...)
		}
		for _, dependency := range e.dependencies(files, folder) {
			if slices.Contains(known, dependency) {
				found = append(found, dependency)
			}
		}
	}
	slices.Sort(found)
	return slices.Compact(found)
}

func (e ecosystem) dependencies(files fs.FS, folder string) (all []string) {
	var names []string
	for _, pattern := range e.manifests {
		matches, _ := fs.Glob(files, path.Join(folder, pattern))
		names = append(names, matches...)
	}
	for i := 0; i < min(len(names), maxManifests); i++ {
		text := read(files, names[i])
		all = append(all, e.parse(names[i], text)...)
		for _, included := range includedRequirements(names[i], text) {
			if !slices.Contains(names, included) && len(names) < maxManifests {
				names = append(names, included)
			}
		}
	}
	return all
}

func read(files fs.FS, name string) string {
	if info, err := fs.Stat(files, name); err != nil || !info.Mode().IsRegular() {
		return ""
	}
	file, err := files.Open(name)
	if err != nil {
		return ""
	}
	defer file.Close()
	data, _ := io.ReadAll(io.LimitReader(file, maxManifestBytes))
	if text, err := procfile.Decode(data); err == nil {
		return text
	}
	return string(data) // a comment may be in any encoding
}
