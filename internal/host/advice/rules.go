package advice

import (
	"fmt"
	"path"
	"regexp"
	"strings"

	"tidewell/internal/app"
)

func (p Place) rules() []rule {
	rules := []rule{
		{[]string{"ead-only file system", "no such file or directory, mkdir '"}, p.refusedWrite},
		{[]string{"attempt to write a readonly database", "unable to open database file"}, always(
			"SQLite must write to its file and to the folder that holds it, and a release's files are read-only. " +
				"Keep the database in " + app.DataDir + ", or in a folder of its own and deploy with --persist FOLDER.")},
		{[]string{"permission denied to create database"}, always(
			"An app has one database, which exists already. Give DATABASE_URL to each connection, " +
				"and keep their tables apart by schemas if need be. In Rails, that is each entry under production in config/database.yml.")},
	}
	if !p.OwnRoot {
		rules = append(rules, rule{[]string{".env: not found", ".env: no such file", ".env: No such file", "open '.env'", "/.env'", ": '.env'"}, missingDotenv})
	}
	return rules
}

var buildRules = []rule{{
	[]string{"ECONNREFUSED 127.0.0.1:5432", "127.0.0.1:5432: connect", `"127.0.0.1", port 5432 failed`, "database server at `127.0.0.1"},
	always(`A build has no database. Move what needs one to a Procfile's line "release: COMMAND", which runs before each new version starts.`),
}}

var isMissing = regexp.MustCompile(`(?i)not found|no such file`)

func missingDotenv(line string) string {
	if !isMissing.MatchString(line) {
		return ""
	}
	return "deploy leaves .env out of the release, and sets its variables itself. " +
		"If the app needs the file too, add the line !.env to .tidewellignore. Node can do without by --env-file-if-exists."
}

// refusals find the path in each runtime's words.
var refusals = []*regexp.Regexp{
	regexp.MustCompile(`(?:ead-only file system|no such file or directory), \w+ (?:'[^']*' -> )?'([^']+)'`), // Node, whose recursive mkdir says the second
	regexp.MustCompile(`Read-only file system: (?:b?'[^']*' -> )?b?'([^']+)'`),                              // Python
	regexp.MustCompile(`Read-only file system @ \w+ - ([^\s(]+)`),                                           // Ruby
	regexp.MustCompile(`\w\(([^()]+)\): [Ff]ailed to open stream: Read-only`),                               // PHP
	regexp.MustCompile(`['‘"]([^'‘’"]+)['’"]: Read-only file system`),                                       // the system's programs
	regexp.MustCompile(`([^\s"():]+)(?:: [Rr]| \(R)ead-only file system`),                                   // Go, Java and shells
}

var (
	makesFolder = regexp.MustCompile(`mkdir|create directory`)
	plainPath   = regexp.MustCompile(`^[\w./@+-]+$`)
)

func (p Place) refusedWrite(line string) string {
	const lead = "A release's files are read-only. "
	var name string
	for _, pattern := range refusals {
		if match := pattern.FindStringSubmatch(line); match != nil {
			name = match[1]
			break
		}
	}
	if name == "" {
		return lead + "Deploy with --persist FOLDER for one that the app writes to, or with --scratch FOLDER if a boot may empty it."
	} else if !path.IsAbs(name) {
		name = path.Join(p.Dir, name)
	}
	name = path.Clean(name)
	if app.Within(name, app.DataDir, app.TempDir, "/dev", "/proc", "/sys") {
		return ""
	}
	folder := name
	// Python does not name its call. A name with no extension is then taken for a folder's.
	if isFolder := makesFolder.MatchString(line) || strings.Contains(line, "[Errno 30]") && path.Ext(name) == ""; !isFolder {
		folder = path.Dir(name)
	}
	if app.CheckFolder(folder, p.OwnRoot) != nil || folder == p.Dir {
		return fmt.Sprintf(lead+"Have the app keep %.200q in %s, or in a folder of its own and deploy with --persist FOLDER.", name, app.DataDir)
	}
	if !p.OwnRoot {
		folder = app.InBundle(folder, false)
	}
	if !plainPath.MatchString(folder) {
		folder = "'" + strings.ReplaceAll(folder, "'", `'\''`) + "'"
	}
	return fmt.Sprintf(lead+"To let the app write there, deploy with --persist %s, or with --scratch %[1]s if a boot may empty it.", folder)
}
