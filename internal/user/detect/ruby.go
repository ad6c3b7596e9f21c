package detect

import (
	"regexp"
	"strings"

	"tidewell/internal/build/plan"
)

var ruby = language{
	name: "ruby", markers: []string{"Gemfile"}, sample: "bundle exec puma -p $PORT",
	starts: regexp.MustCompile(`^(ruby|bundle|bundler|rails|puma|rackup|unicorn|thin|sidekiq)$`),
	asks:   asksForRuby, plan: planRuby,
	bringsPackages: func(f *folder, _ Given) bool {
		return f.first("vendor/bundle") != "" || f.holds(`/specifications/[^/]+\.gemspec$`, 5, ".git", "node_modules")
	},
	nodeHas: func(f *folder, given Given) string {
		if f.first("Gemfile.lock") == "" && programOf(given.Web) == "ruby" { // any other would have Bundler write a lock
			return "bundle check"
		}
		return "test -e Gemfile.lock && BUNDLE_FROZEN=true bundle check"
	},
}

func asksForRuby(f *folder) plan.Runtime {
	var clauses []string
	for _, clause := range regexp.MustCompile(`["']([~<>=!\s]*\d[\d.]*)["']`).FindAllStringSubmatch(find(`(?m)^\s*ruby[\s(]+(["'][^#\n:]*)`, f.code("Gemfile")), -1) {
		clauses = append(clauses, asRange(clause[1]))
	}
	locked := ask{"Gemfile.lock", find(`RUBY VERSION\s+ruby (\d+\.\d+\.\d+)`, f.scan("Gemfile.lock"))}
	r := firstAsk(plan.Runtime{Name: "ruby"}, f.versionFile(".ruby-version"), f.toolVersion("ruby"), ask{"Gemfile", strings.Join(clauses, ", ")}, locked)
	if r.Want = regexp.MustCompile(`-?p\d+$`).ReplaceAllString(r.Want, ""); locked.version != "" {
		r.Prefer = find(`^(\d+\.\d+)`, locked.version)
	}
	return r
}

const gemsFolder = plan.OwnFolder + "/gems"

func planRuby(f *folder, _ Given) App {
	gems := f.code("Gemfile", "Gemfile.lock")
	has := func(names string) bool {
		return matches(`(?m)^\s*gem[\s(]+["'](`+names+`)["']|^    (`+names+`) \(`, gems)
	}
	found := App{Summary: "Ruby with Bundler", Exclude: []string{"/vendor/bundle", "/.bundle"}, Env: map[string]string{
		"BUNDLE_PATH": appDir + "/" + gemsFolder, "BUNDLE_BIN": appDir + "/" + gemsFolder + "/bin", "BUNDLE_WITHOUT": "development:test", "RACK_ENV": "production", "APP_ENV": "production",
	}}
	install := plan.Step{Title: installTitle, Command: "bundle install --jobs 4", Advice: "if Gemfile.lock is broken or out of date, run `bundle lock --add-platform x86_64-linux` and commit it"}
	found.Plan = plan.Plan{
		Path:  []string{ownDir + "/ruby/bin", found.Env["BUNDLE_BIN"]},
		Env:   map[string]string{"BUNDLE_USER_CACHE": cache + "/bundler"},
		Steps: []plan.Step{install},
	}
	if f.first("Gemfile.lock") == "" {
		found.Notices = []string{"There is no Gemfile.lock, so Bundler takes the newest versions that the Gemfile allows."}
	} else {
		found.Env["BUNDLE_FROZEN"] = "true"
	}
	switch {
	case has("rails|railties") && f.first("config/application.rb") != "":
		planRails(&found, has)
	case f.first("config.ru") != "" && has("puma"):
		found.Web = "bundle exec puma -p $PORT"
	case f.first("config.ru") != "":
		found.Web = "bundle exec rackup -o 0.0.0.0 -p $PORT"
	case has("jekyll|github-pages"):
		found.builtBy(jekyll)
		found.Plan.Steps = append(found.Plan.Steps, plan.Step{Title: buildTitle, Command: "JEKYLL_ENV=production bundle exec jekyll build"})
	case has("sinatra") && f.first("app.rb", "server.rb", "main.rb", "web.rb") != "":
		found.Web = "bundle exec ruby " + f.first("app.rb", "server.rb", "main.rb", "web.rb") + " -p $PORT"
	}
	return found
}

func planRails(found *App, has func(gems string) bool) {
	found.Summary, found.Web = "Rails on "+found.Summary, "bundle exec rails server -b 0.0.0.0 -p $PORT --pid /tmp/server-$PORT.pid"
	found.Env = merged(found.Env, map[string]string{"RAILS_ENV": "production", "RAILS_LOG_TO_STDOUT": "1", "RAILS_SERVE_STATIC_FILES": "1"})
	found.Secret, found.SecretUnless = "SECRET_KEY_BASE", []string{"RAILS_MASTER_KEY"}
	found.Exclude = append(found.Exclude, "/tmp/*", "/log/*")
	found.Plan.Caches = []string{"tmp/cache"} // which so stays out of the release
	found.Plan.Steps = withoutCache("tmp/cache", found.Plan.Steps)
	found.Persist, found.Scratch = []string{"storage"}, []string{"tmp", "log"}
	if has("sprockets-rails|propshaft|webpacker|shakapacker|vite_rails") {
		found.Plan.Steps = append(found.Plan.Steps, plan.Step{Title: buildTitle, Command: "bundle exec rake assets:precompile"})
	}
	if has("pg") {
		found.Release = "bundle exec rake db:migrate"
	}
}
