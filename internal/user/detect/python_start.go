package detect

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"tidewell/internal/build/plan"
)

// pythonServer is a program that serves an app. The zero one stands for none.
type pythonServer struct{ framework, program, arguments string }

func wsgi(target string) pythonServer {
	return pythonServer{"WSGI", "gunicorn", "--bind 0.0.0.0:$PORT --threads 4 " + target}
}

func asgi(target string) pythonServer {
	return pythonServer{"ASGI", "uvicorn", "--host 0.0.0.0 --port $PORT " + target}
}

// startPython knows Django, and the frameworks whose app is an object in one of the usual files.
func startPython(f *folder, found *App, given Given) {
	var server pythonServer
	manage := f.glob("manage.py", "[^.]*/manage.py")
	isDjango := len(manage) > 0 && strings.Contains(f.code(manage[0]), "django")
	if isDjango {
		server = planDjango(f, found, manage[0], given)
	} else if given.Web == "" && given.Static == "" {
		server = findPythonApp(f)
	}
	if server.program != "" {
		if found.Summary = server.framework + " on " + found.Summary; given.Web == "" {
			found.Web = server.program + " " + server.arguments
			found.Plan.Steps = append(found.Plan.Steps, plan.Step{Title: "Get a server", Command: fmt.Sprintf("test -x %s/bin/%s || pip install -q %[2]s", venvFolder, server.program)})
		}
	} else if isDjango {
		return
	} else if script := f.first("main.py", "app.py", "server.py"); script != "" {
		found.Web = "python " + script
	} else if scripts := slices.Collect(maps.Keys(readPyproject(f).Project.Scripts)); len(scripts) == 1 && f.first("package.json", "go.mod") == "" {
		found.Web = Quoted(scripts[0])
	}
}

func planDjango(f *folder, found *App, manage string, given Given) (server pythonServer) {
	dir, run := path.Dir(manage), "python "+Quoted(manage)
	settings := f.code(f.glob(path.Join(dir, "*/settings*.py"), path.Join(dir, "*/settings/*.py"))...)
	if module := cmp.Or(find(`WSGI_APPLICATION\s*=\s*["']([\w.]+)\.application`, settings), moduleOf(dir, f.glob(path.Join(dir, "*/wsgi.py"))...)); module != "" {
		server = wsgi("--chdir " + Quoted(dir) + " " + Quoted(module))
		server.framework = "Django"
		if given.Web == "" {
			run = f.settingsOfServer(path.Join(dir, strings.ReplaceAll(module, ".", "/")+".py"), manage) + run
		}
	}
	if media := find(`(?m)^MEDIA_ROOT\s*=\s*(?:BASE_DIR\s*/|os\.path\.join\(BASE_DIR,)\s*["'](\w[\w/-]*)["']\)?\s*$`, settings); media != "" {
		found.Persist = []string{path.Join(dir, media)}
	}
	if matches(`(?m)^\s*STATIC_ROOT\s*=`, settings) {
		found.Plan.Steps = append(found.Plan.Steps, plan.Step{Title: buildTitle, Command: run + " collectstatic --noinput"})
	}
	if matches(`DATABASE_URL|dj_database_url|env\.db`, settings) {
		if found.Release = run + " migrate --noinput"; strings.Contains(settings, "backends.sqlite3") {
			found.Release = run + " shell -c " + Quoted(migrateUnlessSQLite)
		}
	}
	return server
}

var djangoSettings = regexp.MustCompile(`DJANGO_SETTINGS_MODULE["']\s*(?:,|\]\s*=)\s*["']([\w.]+)["']`)

// settingsOfServer returns what a shell needs before manage.py, if the server's file names one module of settings, and that another.
func (f *folder) settingsOfServer(server, manage string) string {
	served := djangoSettings.FindAllStringSubmatch(f.code(server), -1)
	if len(served) != 1 || served[0][1] == find(djangoSettings.String(), f.code(manage)) {
		return ""
	}
	return "DJANGO_SETTINGS_MODULE=${DJANGO_SETTINGS_MODULE:-" + served[0][1] + "} "
}

// migrateUnlessSQLite is for settings that name two databases: only Django can tell which they choose.
const migrateUnlessSQLite = `from django.db import connection; from django.core.management import call_command; ` +
	`connection.vendor == "sqlite" or call_command("migrate", interactive=False)`

const asyncMakers = `FastAPI|Starlette|Quart|Litestar`

// findPythonApp takes a file that is meant for servers, then an app that some file makes, and only then a factory, whose defaults may be for development.
func findPythonApp(f *folder) pythonServer {
	packages := pythonPackages(f)
	isAsync := matches(`\b(fastapi|starlette|quart|litestar)\b`, packages) &&
		(!matches(`\b(flask|bottle)\b`, packages) || matches(`\b(`+asyncMakers+`)\(`, f.code(f.glob("*.py", "[^.]*/*.py")...)))
	if object := exportedApp(f.code("wsgi.py")); object != "" && !isAsync {
		return wsgi("wsgi:" + object)
	} else if object := exportedApp(f.code("asgi.py")); object != "" {
		return asgi("asgi:" + object)
	}
	usual := f.glob("wsgi.py", "asgi.py", "main.py", "app.py", "server.py", "application.py", "run.py", "streamlit_app.py", "[^.]*/main.py", "[^.]*/app.py", "src/*/main.py", "src/*/app.py", "[^.]*/wsgi.py", "[^.]*/__init__.py")
	files := slices.DeleteFunc(slices.Concat(usual, f.glob("*.py")), func(file string) bool {
		return matches(`^((tests?|venv|docs|examples?)/|test_|(tests?|conftest)\.py$)|_test\.py$`, file)
	})
	var factory string
	for _, file := range files {
		if factory != "" && !slices.Contains(usual, file) {
			break
		}
		source, module := f.code(file), Quoted(moduleOf(".", file))
		if object := f.madeBy(asyncMakers, file); object != "" && factory == "" {
			return asgi(f.completed(file, object))
		} else if object := f.madeBy(`Flask|Bottle`, file); object != "" && factory == "" {
			return wsgi(f.completed(file, object))
		} else if object := f.madeBy(`create_app`, file); object != "" && (!isAsync || factory != "") {
			return wsgi(module + ":" + object)
		} else if matches(`(?m)^def create_app\(`, source) && strings.Contains(source, "Flask(") {
			factory = cmp.Or(factory, file)
		} else if factory == "" && matches(`(?m)^import streamlit`, source) {
			return pythonServer{"Streamlit", "streamlit", "run " + Quoted(file) + " --server.port $PORT --server.headless true"}
		}
	}
	if factory == "" {
		return pythonServer{}
	}
	for _, file := range files {
		if matches(`\bcreate_app\(\s*[^\s)]`, strings.ReplaceAll(f.code(file), "def create_app", "")) {
			f.fail(file, fmt.Errorf(`it gives create_app settings, which the server may need too: create a Procfile with a line such as "web: gunicorn %s"`, wsgi("MODULE:app").arguments))
		}
	}
	return wsgi(Quoted(moduleOf(".", factory) + ":create_app()"))
}

// madeBy returns the file's variable that is set by a call of one of the makers, or "". Of several it takes the one that Flask would.
func (f *folder) madeBy(makers, file string) string {
	var names []string
	for _, match := range regexp.MustCompile(`(?m)^(\w+)\s*(?::\s*[\w.]+\s*)?=\s*(?:\w+\.)?(?:`+makers+`)\(`).FindAllStringSubmatch(f.code(file), -1) {
		names = append(names, match[1])
	}
	for _, usual := range []string{"app", "application"} {
		if slices.Contains(names, usual) {
			return usual
		}
	}
	if names = slices.Compact(names); len(names) > 1 {
		f.fail(file, fmt.Errorf("it makes the apps %s: call the one to serve app, or start it in a Procfile", strings.Join(names, " and ")))
		return ""
	}
	return strings.Join(names, "")
}

const addsPages = `\.(route|get|post|register_blueprint|include_router|add_url_rule|mount)\(`

// completed names a file's app through the script that imports it, and may add its pages, unless importing that would start a server.
// If the file has pages itself, a script that does anything else may be for development.
func (f *folder) completed(file, object string) string {
	module := moduleOf(".", file)
	hasPages := matches(addsPages+`|(?ms)^`+object+`\b.*(^(import|from)\s|\w*(routes|views|blueprints)\w*\(`+object+`\b)`, f.code(file))
	for _, script := range f.glob("main.py", "run.py", "server.py", "app.py", "application.py") {
		source := runAtImport(f.code(script))
		if hasPages && matches(`\w\(|=`, regexp.MustCompile(addsPages+`.*`).ReplaceAllString(source, "")) {
			continue
		}
		imports := `(?m)^from\s+` + regexp.QuoteMeta(module) + `\s+import\s*(\([^)]*|[^(\n]*)\b` + object + `\s*([,)]|$)`
		if name := moduleOf(".", script); matches(imports, source) && !matches(`\b(run|serve|main|start)\w*\(`, source) && f.first(name+"/__init__.py") == "" {
			return name + ":" + object
		}
	}
	return Quoted(module) + ":" + object
}

// runAtImport cuts a module down to what importing it runs.
func runAtImport(source string) string {
	source, _, _ = strings.Cut(source, "\nif __name__ ==")
	return pythonFunction.ReplaceAllString(source, "")
}

// exportedApp returns the name that servers look for, if the module sets or imports it.
func exportedApp(source string) string {
	source = runAtImport(source)
	for _, name := range []string{"application", "app"} {
		if matches(`(?m)^\s*(\w+\s*=\s*)*`+name+`\s*(:[^=\n]+)?=[^=]|^\s*from\s+\S+\s+import\s*(\([^)]*|[^(\n]*)\b`+name+`\s*([,)]|$)`, source) {
			return name
		}
	}
	return ""
}

var pythonFunction = regexp.MustCompile(`(?m)^(async def|def|class) .*\n(([ \t)].*|\r?)\n)*`)

// moduleOf names the first of the files as Python imports it from dir, or returns "".
func moduleOf(dir string, files ...string) string {
	if len(files) == 0 {
		return ""
	}
	name := strings.TrimSuffix(strings.TrimSuffix(strings.TrimPrefix(files[0], dir+"/"), ".py"), "/__init__")
	return strings.ReplaceAll(name, "/", ".")
}
