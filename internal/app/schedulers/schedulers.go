// Package schedulers finds the libraries with which an app does timed work that no node can foresee.
// It reads the direct dependencies in manifests, and never source.
package schedulers

import (
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/app/procfile"
)

// These bound the node's work on a tenant's files.
const maxManifestBytes, maxManifests, maxDepth, maxFolders = 256 << 10, 500, 4, 5000

// foreignFolders hold others' packages, or what does not run in production. So do hidden ones.
var foreignFolders = strings.Fields("node_modules bower_components vendor site-packages dist-packages example examples test tests testdata fixtures")

type ecosystem struct {
	manifests []string // patterns
	parse     func(name, text string) (dependencies []string)
	// libraries are schedulers, and queues that keep an app awake unless they are among its app.Release.ReadQueues.
	libraries string
	// readQueues get their wakes, but only in an app that has workers.
	readQueues string
}

var ecosystems = []ecosystem{
	{
		manifests: []string{"package.json"}, parse: nodeDependencies, readQueues: "bullmq @nestjs/bullmq",
		libraries: `node-cron cron croner node-schedule toad-scheduler bree @breejs/later @nestjs/schedule @fastify/schedule fastify-cron
			agenda @hokify/agenda @pulsecron/pulse pg-boss graphile-worker sidequest bull @nestjs/bull bee-queue node-resque kue ` + app.LoadShedders,
	},
	{
		manifests: []string{"requirements.txt", "requirements/base.txt", "requirements/common.txt", "requirements/prod*.txt", "pyproject.toml", "Pipfile"}, parse: pythonDependencies,
		libraries: `apscheduler flask-apscheduler django-apscheduler schedule scheduler aiocron rocketry timeloop fastapi-scheduler
			procrastinate pgqueuer celery django-celery-beat celery-redbeat huey django-huey django-q django-q2 rq django-rq flask-rq2 rq-scheduler
			dramatiq django-dramatiq flask-dramatiq periodiq arq saq taskiq django-background-tasks django4-background-tasks django-tasks django-tasks-db`,
		readQueues: "bullmq",
	},
	{
		manifests: []string{"Gemfile", "gems.rb"}, parse: rubyDependencies, readQueues: "sidekiq",
		libraries: `rufus-scheduler sidekiq-scheduler clockwork good_job solid_queue que sucker_punch
			resque resque-scheduler delayed delayed_job delayed_job_active_record queue_classic`,
	},
	{
		manifests: []string{"go.mod"}, parse: goDependencies,
		libraries: `github.com/robfig/cron github.com/go-co-op/gocron github.com/jasonlvhit/gocron github.com/reugn/go-quartz github.com/madflojo/tasks
			github.com/riverqueue/river github.com/vgarvardt/gue github.com/acaloiaro/neoq github.com/hibiken/asynq github.com/gocraft/work
			github.com/RichardKnop/machinery github.com/vmihailenco/taskq`,
	},
}

// In returns, sorted, those that the manifests in a folder and below it name. A manifest that cannot be read names none.
func In(files fs.FS, folder string, hasWorkers bool) (found []string) {
	own := ownFiles(files, folder)
	for _, e := range ecosystems {
		known := strings.Fields(e.libraries)
		if !hasWorkers {
			known = append(known, strings.Fields(e.readQueues)...)
		}
		for _, dependency := range e.dependencies(files, own) {
			if slices.Contains(known, dependency) {
				found = append(found, dependency)
			}
		}
	}
	slices.Sort(found)
	return slices.Compact(found)
}

// ownFiles lists the nearest first. Any folder may be a workspace, or one that a command changes to.
func ownFiles(files fs.FS, top string) (names []string) {
	type folder struct {
		name  string
		depth int
	}
	folders := []folder{{name: top}}
	for i := 0; i < min(len(folders), maxFolders); i++ {
		entries, _ := fs.ReadDir(files, folders[i].name)
		for _, entry := range entries {
			name := path.Join(folders[i].name, entry.Name())
			switch {
			case strings.HasPrefix(entry.Name(), "."), slices.Contains(foreignFolders, entry.Name()):
			case !isFolder(files, name, entry):
				names = append(names, name)
			case folders[i].depth < maxDepth:
				folders = append(folders, folder{name, folders[i].depth + 1})
			}
		}
	}
	return names
}

func isFolder(files fs.FS, name string, entry fs.DirEntry) bool {
	if entry.Type()&fs.ModeSymlink == 0 {
		return entry.IsDir()
	}
	info, err := fs.Stat(files, name)
	return err == nil && info.IsDir()
}

func (e ecosystem) isManifest(name string) bool {
	return slices.ContainsFunc(e.manifests, func(pattern string) bool {
		end := path.Base(name)
		if strings.Contains(pattern, "/") {
			end = path.Join(path.Base(path.Dir(name)), end)
		}
		matches, _ := path.Match(pattern, end)
		return matches
	})
}

func (e ecosystem) dependencies(files fs.FS, own []string) (all []string) {
	var names []string
	for _, name := range own {
		if e.isManifest(name) {
			names = append(names, name)
		}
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
