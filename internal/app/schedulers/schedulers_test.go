package schedulers

import (
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

var samples = []struct{ name, text, want string }{
	{"package.json", `{"dependencies": {"node-cron": "^3", "pg-boss": "10", "cron-parser": "4"}, "devDependencies": {"cron": "1"}}`, "node-cron pg-boss"},
	{"package.json", `{"name": "cron", "scripts": {"agenda": "x"}, "dependencies": {"express": "5"}}`, ""},
	{"package.json", `{"dependencies": {"bullmq": "5"}}`, "bullmq"},
	{"requirements.txt", "# schedule\nFlask_APScheduler[x]>=1 ; python_version>'3'\nschedule-x==1\nAPScheduler==3.10 \\\n  --hash=sha256:0\n", "apscheduler flask-apscheduler"},
	{"pyproject.toml", "[project]\nname = 'schedule'\ndependencies = ['procrastinate~=2']\n[dependency-groups]\ndev = ['apscheduler']\n", "procrastinate"},
	{"pyproject.toml", "[tool.poetry.dependencies]\nAPScheduler = {version = '3'}\n[tool.poetry.group.dev.dependencies]\nschedule = '1'\n", "apscheduler"},
	{"Pipfile", "[packages]\nschedule = '*'\n[dev-packages]\naiocron = '*'\n", "schedule"},
	{"Gemfile", "# gem 'que'\ngroup :development, :test do\n  if x\n  end\n  gem 'clockwork'\nend\ngem \"good_job\", '~> 4' # jobs\ngem 'sucker_punch', group: :test\n", "good_job"},
	{"Gemfile", "group :development, :production do\n  gem('rufus-scheduler')\nend\ngem 'que', groups: [:test, :production]\n", "que rufus-scheduler"},
	{"go.mod", "module x\nrequire github.com/robfig/cron/v3 v3.0.1\nrequire (\n\tgithub.com/hibiken/asynq v0.2.0 // indirect\n\tgithub.com/riverqueue/river v0.1.0 // jobs\n)\n", "github.com/riverqueue/river github.com/robfig/cron"},
}

func TestOnlyDirectDependenciesForProductionCount(t *testing.T) {
	for _, sample := range samples {
		for _, text := range []string{sample.text, "\ufeff" + strings.ReplaceAll(sample.text, "\n", "\r\n")} {
			files := fstest.MapFS{"srv/" + sample.name: {Data: []byte(text)}}
			require.Equal(t, sample.want, strings.Join(In(files, "srv", false), " "), text)
			require.Empty(t, In(files, "other", false))
		}
	}
}

func TestAQueueThatTheNodeReadsCountsOnlyWithoutWorkers(t *testing.T) {
	files := fstest.MapFS{"Gemfile": {Data: []byte("gem 'sidekiq'\ngem 'sidekiq-cron'\n")}}
	require.Equal(t, []string{"sidekiq"}, In(files, ".", false))
	require.Empty(t, In(files, ".", true))
}

func TestAQueueThatTheNodeDoesNotReadCountsWithOrWithoutWorkers(t *testing.T) {
	files := fstest.MapFS{
		"requirements.txt": {Data: []byte("celery[redis]\nhuey\nDjango_Q2\nrq\ndramatiq\n")},
		"Gemfile":          {Data: []byte("gem 'resque'\ngem 'delayed_job_active_record'\n")},
	}
	for _, hasWorkers := range []bool{false, true} {
		require.Equal(t, "celery delayed_job_active_record django-q2 dramatiq huey resque rq", strings.Join(In(files, ".", hasWorkers), " "))
	}
}

func TestManifestsInTheAppsOwnFoldersCount(t *testing.T) {
	for folder, counts := range map[string]bool{
		"server": true, "packages/@shop/jobs": true, "apps/[x]/services/api": true, "a/b/c/d/e": false,
		"node_modules/x": false, "server/node_modules/x": false, "vendor/x": false, ".venv/x": false, "env/lib/site-packages/x": false, "examples/x": false,
	} {
		for _, sample := range samples {
			found := In(fstest.MapFS{folder + "/" + sample.name: {Data: []byte(sample.text)}}, ".", false)
			require.Equal(t, map[bool]string{true: sample.want}[counts], strings.Join(found, " "), folder)
		}
	}
	files := fstest.MapFS{"api/requirements/production.txt": {Data: []byte("huey")}, "jobs/package.json": {Data: []byte(`{"dependencies": {"bullmq": "5"}}`)}}
	require.Equal(t, []string{"bullmq", "huey"}, In(files, ".", false))
	require.Equal(t, []string{"huey"}, In(files, ".", true))
}

func TestIncludedRequirementsAreFollowed(t *testing.T) {
	require.Equal(t, []string{"apscheduler"}, In(fstest.MapFS{
		"requirements.txt": {Data: []byte("-r deps/live.txt\n-r ../outside.txt\n")},
		"deps/live.txt":    {Data: []byte("-r ../requirements.txt\napscheduler\n")},
		"deps/dev.txt":     {Data: []byte("schedule\n")},
	}, ".", false))
}

func FuzzManifests(f *testing.F) {
	for _, sample := range samples {
		f.Add(sample.text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		files := fstest.MapFS{}
		for _, sample := range samples {
			files[sample.name] = &fstest.MapFile{Data: []byte(text)}
		}
		require.IsIncreasing(t, In(files, ".", false))
	})
}
